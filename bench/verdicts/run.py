#!/usr/bin/python3
"""Judges an installed tickrec's verdicts on a set of patches. README.md has the rules."""
import argparse
import hashlib
import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple, cast

import truth
from patches import HERE, Patch, read_set, sources, write
from truth import NEVER, SESSIONS, WINDOW_STEPS, Effect, Truth

UNRELATED_PAIRS = 500
NO_ANSWER = {"inconclusive", "refused", "error", "diverged", "already_broken", "never_exercised"}
OWN_PAST = {"from_step_0"}  # Methods by which a patch plays the whole session.
GAMES = [Patch(game, game) for game in sorted({game for game, _ in SESSIONS})]
Report = dict[str, Any]


class Case(NamedTuple):
    group: str  # "rerun", "from 0", "fix" or "unrelated"
    patch: Patch
    bug: str  # Whose session is re-run.


def session_for(patch: Patch) -> str:
    """A fix is re-run on its bug's session, and another patch on any that did not crash."""
    bugs = [bug for game, bug in SESSIONS if game == patch.game and bug != "crash"]
    return patch.bug or random.Random(patch.name).choice(bugs)


def make_truths(work: Path, patches: list[Patch], pool: ThreadPoolExecutor,
                first_seed: int | None) -> dict[str, Truth]:
    truth.precompile(work)
    list(pool.map(lambda game: truth.build(work, game, "new"), GAMES))
    if first_seed is not None:
        truth.choose_sessions(work, first_seed)
    originals = {(game, bug): truth.play(work / f"{game}.new", seed, bug, last, NEVER)
                 for (game, bug), (seed, last) in SESSIONS.items()}
    for (game, bug), played in originals.items():
        assert played.bugs[bug][0] > SESSIONS[game, bug].last_step - WINDOW_STEPS
        write(work, {f"{game}.{bug}.messages": "".join(f"{m}\n" for m in played.messages)})

    def one(patch: Patch) -> Truth | None:
        bug = session_for(patch)
        try:
            inputs = repr((sources(patch, "switched"), bug, SESSIONS))
            kept = work / f"{hashlib.sha256(inputs.encode()).hexdigest()}.json"
            if not kept.exists():
                made = truth.truth_of(work, patch, bug, originals[patch.game, bug])
                kept.write_text(json.dumps(made))
            return cast(Truth, json.loads(kept.read_text()))
        except ValueError as error:
            print(f"{patch.name}: {error}")
            return None
    results = list(pool.map(one, patches))
    if None in results:
        sys.exit("Those patches have no ground truth.")
    return {patch.name: result for patch, result in zip(patches, results) if result}


def build_with_tickrec(prefix: Path, work: Path, patches: list[Patch], jobs: int) -> None:
    top = ["cmake_minimum_required(VERSION 3.25)", "project(verdicts C CXX)",
           "find_package(tickrec REQUIRED)", "find_library(LUA liblua5.4.a REQUIRED)",
           f"add_executable(server {HERE}/server.cpp)",
           "target_link_libraries(server PRIVATE tickrec::room)",
           f"add_library(abseil STATIC {HERE}/../../tests/games/abseil_tables.cpp)",
           "target_link_libraries(abseil PRIVATE tickrec::ingame PUBLIC "
           f"{' '.join(f'absl_{part}' for part in truth.ABSEIL)})"]
    for patch in GAMES + patches:
        files = {name: text for name, text in sources(patch, "new").items() if ".inc" not in name}
        code = " ".join(name for name in files if name.endswith((".c", ".cpp")))
        scripts = " ".join(name for name in files if name.endswith(".lua"))
        flags = " ".join(line[6:] for line in patch.lines if line.startswith("flags "))
        files["CMakeLists.txt"] = (
            f"tickrec_add_game({patch.name} SOURCES {code}"
            f"{' LINKS abseil' * (patch.game == 'harbour')}"
            f"{scripts and ' LINKS ${LUA} ASSETS '}{scripts})\n"
            # Every build seems to come from one checkout.
            f"target_compile_options({patch.name} PRIVATE -O2 {flags}"
            f" -ffile-prefix-map=${{CMAKE_CURRENT_SOURCE_DIR}}=/{patch.game})\n")
        write(work / "src" / patch.name, files)
        top.append(f"add_subdirectory({patch.name})")
    write(work / "src", {"CMakeLists.txt": "\n".join(top) + "\n"})
    launchers = [f"-DCMAKE_{language}_COMPILER_LAUNCHER={shutil.which('ccache') or ''}"
                 for language in ("C", "CXX")]
    for command in (["cmake", "-GNinja", "-Ssrc", "-Bbuild", f"-DCMAKE_PREFIX_PATH={prefix}",
                     f"-DCMAKE_LIBRARY_OUTPUT_DIRECTORY={work}", *launchers],
                    ["ninja", "-Cbuild", f"-j{jobs}"]):
        done = subprocess.run(command, cwd=work, capture_output=True, text=True)
        if done.returncode:
            sys.exit(done.stdout[-3000:] + done.stderr)


def tickrec(work: Path, *arguments: str) -> Report:
    start = time.monotonic()
    done = subprocess.run(["tickrec", *arguments, "--json"], cwd=work, capture_output=True,
                          text=True, timeout=900)
    report = json.loads(done.stdout or "{}")
    return {"verdict": "error", "error": done.stderr, **report, "exit": done.returncode,
            "seconds": round(time.monotonic() - start, 2), "command": " ".join(arguments)}


def record(work: Path, game: str, bug: str, press_every: int) -> None:
    seed, last = SESSIONS[game, bug]
    folder = work / "sessions" / f"{game}.{bug}"
    shutil.rmtree(folder, ignore_errors=True)
    arguments = [work / f"{game}.so", folder, seed, int(bug == "crash"), last, press_every]
    live = subprocess.run([work / "build/server", *map(str, arguments)], capture_output=True,
                          text=True)
    plain = (work.parent / "plain" / f"{game}.{bug}.messages").read_text()
    assert plain.startswith(live.stdout) and plain.count("\n") - live.stdout.count("\n") < 4, \
        f"{folder} did not play as the plain build did: {live.stderr}"
    for _ in range(120):  # After a crash, the uplink finishes the file by itself.
        for file in folder.glob("*.tickrec"):
            report = tickrec(work, "rerun", str(file))
            if (report["exit"], report.get("first_step")) == (0, last - WINDOW_STEPS):
                file.rename(work / f"{game}.{bug}.tickrec")
                return
        time.sleep(0.5)
    sys.exit(f"{folder} does not re-run")


def agrees(report: Report, true: Effect, recorded_crash: int | None) -> str:
    """"right", "right (debatable state)" or "wrong"."""
    stop = ((report.get("patched") or {}).get("stop") or {}).get("step")
    said, expected = (report.get("first_difference") or {}).get("step"), true["step"]
    if true["crash"] != recorded_crash:  # That only one build crashes is a difference too.
        crash = min(step for step in (true["crash"], recorded_crash) if step is not None)
        said, expected = crash if said is None else said, crash if expected is None else expected
    if stop != true["crash"] or (report["exit"] == 0) != (said is None and stop is None):
        return "wrong"
    if said == expected:
        return "right"
    earlier = true["earlier"].values()
    at_start = said == report["first_step"] and said + 1 in earlier
    return "right (debatable state)" if at_start or said in earlier else "wrong"


def judge_rerun(case: Case, report: Report, true: Truth) -> str:
    window, last = true["window"], SESSIONS[case.patch.game, case.bug].last_step
    effects = [window]
    has_own_past = case.group == "from 0" or report["method"] in OWN_PAST
    if has_own_past or (case.patch.kind == "set-up" and window["step"] is None):
        effects = [true["zero"]]
    if not has_own_past and true["reloaded"] and true["reloaded"]["step"] is not None:
        effects.append(true["reloaded"])
    return min(agrees(report, effect, last if case.bug == "crash" else None) for effect in effects)


def try_case(work: Path, case: Case, true: Truth, afresh: bool) -> Report:
    patch = case.patch
    arguments = [f"{patch.game}.{case.bug}.tickrec", "--build", f"./{patch.name}.so"]
    is_rerun = case.group in ("rerun", "from 0")
    if not is_rerun and case.bug != "crash":
        arguments += ["--check", str(HERE / "games" / patch.game / f"{case.bug}.check.lua")]
    arguments += ["--afresh"] * afresh + ["--from", "0"] * (case.group == "from 0")
    with tempfile.TemporaryDirectory(dir=work) as cache:  # So that no case gets another's world.
        report = tickrec(work, "rerun" if is_rerun else "prove", *arguments, "--cache", cache)
    fixed = case.bug not in true["bugs_left"]
    if report["verdict"] in NO_ANSWER:
        outcome = "no answer"
    elif is_rerun:
        outcome = judge_rerun(case, report, true)
    else:
        outcome = "right" if (report["verdict"] == "proved") == fixed == (report["exit"] == 0) \
            else "wrong"
    group = "failed fix" if case.group == "fix" and not fixed else case.group
    return {"group": group, "patch": patch.name, "kind": patch.kind, "bug": case.bug,
            "outcome": outcome, "truth": true, "report": report}


def cases_of(patches: list[Patch], truths: dict[str, Truth], pairs: int) -> list[Case]:
    unrelated = [Case("unrelated", patch, bug) for patch in patches
                 for bug in truths[patch.name]["bugs_left"] if bug != patch.bug]
    random.Random(0).shuffle(unrelated)
    unrelated.sort(key=lambda case: case.bug != "crash")  # A crash is the easiest to miss by luck.
    return ([Case("rerun", patch, session_for(patch)) for patch in patches] +
            [Case("from 0", patch, session_for(patch)) for patch in patches
             if patch.kind == "joining"] +
            [Case("fix", patch, patch.bug) for patch in patches if patch.bug] +
            unrelated[:pairs])


def print_ways(rows: list[Report]) -> None:
    """Only a graft or a swap answers for a room whose start is out of reach."""
    def way(row: Report) -> str:
        if row["outcome"] == "no answer":
            return "no answer"
        return str(row["report"]["method"])
    for kind in ["all", *sorted({row["kind"] for row in rows})]:
        ways = Counter(way(row) for row in rows if kind in ("all", row["kind"]))
        print(f"  {kind}:", dict(sorted(ways.items())))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("set", type=Path, help="a file in sets/")
    parser.add_argument("work", type=Path, help="a folder for builds, recordings and results")
    parser.add_argument("prefix", type=Path, nargs="?",
                        help="where tickrec is installed; without it, only the truth is made")
    parser.add_argument("--only", default="", help="patches whose names contain this")
    parser.add_argument("--unrelated", type=int, default=UNRELATED_PAIRS, help="pairs to prove")
    parser.add_argument("--afresh", action="store_true", help="give every command that flag")
    parser.add_argument("--seed", type=int, help="record other sessions, found from this seed")
    parser.add_argument("--press-every", type=int, default=0, metavar="STEPS",
                        help="so that sessions have many intervals between checkpoints")
    parser.add_argument("--jobs", type=int, default=min(10, len(os.sched_getaffinity(0))))
    options = parser.parse_args()
    os.nice(5)
    pool = ThreadPoolExecutor(options.jobs)
    patches = [patch for patch in read_set(options.set) if options.only in patch.name]
    truths = make_truths(options.work.resolve() / "plain", patches, pool, options.seed)
    print(f"{len(patches)} patches have a ground truth.", flush=True)
    if options.prefix is None:
        return 0
    prefix = options.prefix.resolve()
    work = options.work.resolve() / f"{options.set.stem}-{prefix.name}"
    os.environ["PATH"] = f"{prefix}/bin:{os.environ['PATH']}"
    build_with_tickrec(prefix, work, patches, options.jobs)
    list(pool.map(lambda pair: record(work, pair[0], pair[1], options.press_every), SESSIONS))
    rows = list(pool.map(
        lambda case: try_case(work, case, truths[case.patch.name], options.afresh),
        cases_of(patches, truths, options.unrelated)))
    (work / "results.json").write_text(json.dumps(rows, indent=1))
    wrong = [row for row in rows if row["outcome"] == "wrong"]
    for row in wrong:
        print(f"WRONG {row['group']}: {row['report']['verdict']}: {row['report']['command']}")
    for group in dict.fromkeys(row["group"] for row in rows):
        print(f"{group}:", dict(Counter(row["outcome"] for row in rows if row["group"] == group)))
    print_ways([row for row in rows if row["group"] == "rerun"])
    print(f"The commands run in {work}, and results.json there has each report and its truth.")
    return 1 if wrong else 0


sys.exit(main())
