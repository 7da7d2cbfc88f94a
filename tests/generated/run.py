#!/usr/bin/python3
"""Checks the verdicts on generated games' patches against an oracle. See README.md."""
import argparse
import collections
import shutil
import sys
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from generator import FIRST_STEP, LAST_STEP, Game, Workshop, is_set_up, run
from kinds import Refactoring, Script, Stack
from proofs import Result, try_proofs

GAMES = {"symbols": Game, "refactoring": Refactoring, "lua": Script, "stack": Stack}
SAME = "identical", "equivalent"


class Oracle:
    def __init__(self, game, folder):
        self.program = folder / "oracle"
        run("g++", "-std=c++20", "-w", "-xc++", "-", "-o", self.program, "-llua5.4", env=None,
            input=game.oracle_source())
        self.original = self.play({})

    def play(self, first_steps):
        switches = (f"{edit}={step}" for edit, step in first_steps.items())
        return run(self.program, LAST_STEP, *switches, env=None).stdout.splitlines()

    def first_difference(self, edits, after):
        """With the edits made after that step, or before set-up if it is None."""
        lines = self.play({edit: 0 if after is None or is_set_up(edit) else after + 1
                           for edit in edits})
        return next((step for step, line in enumerate(lines) if line != self.original[step]), None)


def judge(report, truth):
    if report["verdict"] == "inconclusive":
        return "inconclusive"
    if report["verdict"] in SAME:
        return "right" if truth is None else "wrong"
    if report["verdict"] != "differs" or truth is None:
        return "wrong"
    sure, possible = report["first_difference"], report["possible_difference"]
    if truth == sure["step"]:
        return "right"
    return "within its range" if possible and possible["step"] <= truth < sure["step"] else "wrong"


def try_patches(shop: Workshop, game: Game, patches: int) -> Iterator[Result]:
    oracle, file = Oracle(game, shop.folder), game.record(shop)
    drawn = dict.fromkeys(tuple(game.draw_patch()) for _ in range(10 * patches))
    for edits in list(drawn)[:patches]:
        patch, flags = game.build(shop, edits), game.draw_flags()
        report = shop.json("rerun", file, "--build", patch, *flags, code=None)
        asks_of_window = (report.get("first_step") == FIRST_STEP
                          and report.get("question") == "window" and not report["confirmed"])
        truth = oracle.first_difference(edits, FIRST_STEP if asks_of_window else None)
        said = (report.get("first_difference") or {}).get("step")
        yield (judge(report, truth), report.get("method"), report["verdict"],
               f"({game.compiler} {' '.join(game.options)}), {' '.join(edits)}: "
               f"truth {truth}, said {said}, {report.get('reason') or report.get('error')}: "
               f"rerun {file} --build {patch} {' '.join(flags)}")


def try_seed(kind: str, seed: int, patches: int, keep: Path | None) -> list[Result]:
    with tempfile.TemporaryDirectory() as name:
        shop = Workshop(name)
        results = [(*words, f"seed {seed} " + case.replace(f"{name}/", "")) for *words, case in (
            try_proofs(shop, seed, patches) if kind == "proof"
            else try_patches(shop, GAMES[kind](seed), patches))]
        if keep and any(result[0] != "right" for result in results):
            shutil.copytree(name, keep / str(seed), dirs_exist_ok=True)
    return results


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("first_seed", type=int)
    parser.add_argument("games", type=int)
    parser.add_argument("--kind", choices=[*GAMES, "proof"], default="symbols")
    parser.add_argument("--patches", type=int, default=20, help="for each game")
    parser.add_argument("--jobs", type=int, default=2)
    parser.add_argument("--keep", type=Path, help="a folder for games whose verdicts are not right")
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.games)
    counts = collections.Counter()
    with ThreadPoolExecutor(options.jobs) as pool:
        for results in pool.map(
                lambda seed: try_seed(options.kind, seed, options.patches, options.keep), seeds):
            for outcome, method, verdict, case in results:
                counts[outcome, str(method), verdict] += 1
                if outcome != "right":
                    print(f"{outcome}: {verdict} by {method}, {case}", flush=True)
    for kind, count in sorted(counts.items()):
        print(count, *kind)
    return any(outcome == "wrong" for outcome, *_ in counts)


if __name__ == "__main__":
    sys.exit(main())
