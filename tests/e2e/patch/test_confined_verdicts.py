"""What a container keeps from tickrec is never held against a patch."""
import json
import shutil
import sys
import tempfile
from pathlib import Path

import pytest

from containers import with_limits
from harness import BIN, COULD_NOT_RUN, INCONCLUSIVE, SOURCE, clean_environment, run
from workshop import Workshop, world

HEADERS = ["cstdlib", "sys/socket.h", "thread", "unistd.h"]
OUTSIDE = "++hp; if (n == 20) { tickrec::OutsideWorld outside; %s }"

# A container's own supervisor: tickrec can then have none.
SUPERVISED = """
import ctypes, os, sys
seccomp = ctypes.CDLL("libseccomp.so.2")
seccomp.seccomp_init.restype = ctypes.c_void_p
context = ctypes.c_void_p(seccomp.seccomp_init(0x7fff0000))
assert seccomp.seccomp_rule_add_array(context, 0x7fc00000, 163, 0, None) == 0
assert seccomp.seccomp_load(context) == 0
os.set_inheritable(seccomp.seccomp_notify_fd(context), True)
os.execv(sys.argv[1], sys.argv[1:])"""


@pytest.fixture(scope="module")
def folder():
    """One that any user can read, with a recording and its patches."""
    with tempfile.TemporaryDirectory() as name:
        shop = Workshop(Path(name))
        shop.folder.chmod(0o777)
        shutil.copy(BIN / "tickrec", name)
        edits = {"game": "", "crash": "abort();",
                 "socket": "if (close(socket(AF_INET, SOCK_DGRAM, 0)) != 0) abort();",
                 "thread": "std::thread([] { abort(); }).join();"}
        games = shop.build_all(*(world("int hp = 0;", OUTSIDE % edit, headers=HEADERS)
                                 for edit in edits.values()))
        for edit, game in zip(edits, games):
            shutil.copy(game, f"{name}/{edit}.so")
        Path(shutil.copy(shop.play(games[0], 30, lead=25), f"{name}/mark.tickrec")).chmod(0o644)
        yield shop.folder


def judge(folder, patch, *before):
    return run(*before, folder / "tickrec", "rerun", "mark.tickrec", "--build", f"{patch}.so",
               env=clean_environment(folder), cwd=folder, code=None)


def confined(folder, reads_memory):
    profile = json.loads((SOURCE / "packaging/seccomp.json").read_text())
    if not reads_memory:  # Only a process's memory is read at such offsets.
        for rule in profile["syscalls"]:
            rule["names"] = [name for name in rule["names"] if name != "pread64"]
        profile["syscalls"].append({
            "action": "SCMP_ACT_ALLOW", "names": ["pread64"],
            "args": [{"index": 3, "op": "SCMP_CMP_MASKED_EQ", "value": 0xff << 40}]})
    (folder / "profile.json").write_text(json.dumps(profile))
    return sys.executable, SOURCE / "tests/e2e/support/confined.py", folder / "profile.json"


@pytest.mark.parametrize("container", ["profile", "no memory", "supervisor"])
def test_a_patch_that_needs_a_socket_is_not_said_to_crash(folder, container):
    before = ((sys.executable, "-c", SUPERVISED) if container == "supervisor"
              else confined(folder, container == "profile"))
    done = judge(folder, "socket", *before)
    assert done.returncode == INCONCLUSIVE and "calls socket" in done.stdout, done
    assert judge(folder, "crash", *before).stdout.startswith("Crashed")


def test_nor_is_one_that_stops_when_its_container_has_no_more_threads(folder, tmp_path):
    done = judge(folder, "thread", *with_limits(tmp_path / "limits", pids_max=9, pids_current=9))
    assert done.returncode == COULD_NOT_RUN and "its container allows no more" in done.stderr, done
    assert judge(folder, "thread").stdout.startswith("Crashed")
