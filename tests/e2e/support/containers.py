"""Words that run a program as if it were in a container, whose limits no kernel enforces."""
import shlex
from pathlib import Path

import pytest

from harness import run


def namespaces(*kinds):
    words = ["unshare", "--user", "--map-root-user", *kinds]
    if run(*words, "true", env=None, code=None).returncode != 0:
        pytest.skip("this user may not make namespaces")
    return words


def with_limits(folder, **files):
    """`files` are those of cgroup v2, with _ for the dot. They are in `folder`, and may change."""
    mounts = [row.split() for row in Path("/proc/self/mountinfo").read_text().splitlines()
              if " - cgroup" in row]
    if not mounts:
        pytest.skip("there are no control groups")
    folder.mkdir()
    for name, text in files.items():
        (folder / name.replace("_", ".", 1)).write_text(f"{text}\n")
    script = "".join(f"mount --bind {shlex.quote(str(folder))} {row[4]}; " for row in mounts)
    return [*namespaces("--mount"), "sh", "-ec", script + 'exec "$@"', "-"]
