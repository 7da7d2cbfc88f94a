#!/usr/bin/python3
"""Generates servers, and compares what each prints by itself with what it prints when recorded."""
import argparse
import difflib
import os
import random
import shutil
import subprocess
import sys
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import library_graphs
import random_calls

KINDS = {"libraries": library_graphs, "calls": random_calls}
BUILD = Path(os.environ.get("TICKREC_TEST_BUILD") or Path(__file__).parents[3] / "build").resolve()


def shell(script, folder):
    env = {**os.environ, "PATH": f"{BUILD / 'bin'}:{os.environ['PATH']}", "HOME": str(folder)}
    return subprocess.run(["bash", "-ec", script], cwd=folder, env=env, text=True, timeout=600,
                          stdin=subprocess.DEVNULL, capture_output=True, check=False)


def compare(kind, seed, folder):
    """Gives the outcome, and what shows it."""
    for files, script, modules in KINDS[kind].builds(random.Random(seed)):
        for name, text in files.items():
            (folder / name).write_text(text)
        built = shell(script, folder)
        if built.returncode != 0 and "hidden symbol" in built.stderr:
            return "no plain build", built.stderr
        plain = shell("./server", folder)
        if built.returncode != 0 or plain.returncode != 0:
            return "broken", built.stderr + plain.stderr
        named = " ".join(f"--module {module}" for module in modules)
        recorded = shell(f"rm -rf kept; tickrec record --folder kept {named} -- ./server\n"
                         "tickrec rerun kept/*.tickrec --from 0 >&2", folder)
        lines = [done.stdout.splitlines() for done in (plain, recorded)]
        if recorded.returncode != 0 or lines[0] != lines[1]:
            lines = difflib.unified_diff(*lines, "plain", "recorded", n=0, lineterm="")
            return "differs", "\n".join(list(lines)[:8]) + "\n" + recorded.stderr[-600:]
    return "same", ""


def try_seed(options, seed):
    with tempfile.TemporaryDirectory() as folder:
        outcome, detail = compare(options.kind, seed, Path(folder))
        if outcome in ("differs", "broken"):
            print(f"Seed {seed}: {outcome}\n{detail}", flush=True)
            if options.keep:
                shutil.copytree(folder, options.keep / f"{options.kind}-{seed}")
    return outcome


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=KINDS)
    parser.add_argument("first", type=int, help="the first seed")
    parser.add_argument("count", type=int)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--keep", type=Path, help="a folder for the servers that fail")
    options = parser.parse_args()
    with ThreadPoolExecutor(options.jobs) as pool:
        counts = Counter(pool.map(lambda seed: try_seed(options, seed),
                                  range(options.first, options.first + options.count)))
    print(dict(counts))
    return int(counts["differs"] + counts["broken"] > 0)


if __name__ == "__main__":
    sys.exit(main())
