"""The ground truth: what a patch really does, from plain builds that use none of tickrec's code."""
import itertools
import re
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple, TypedDict

from patches import HERE, Form, Patch, sources, write

WINDOW_STEPS = 900
LONGEST_SESSION = 2500
OTHER_SEEDS = range(101, 113)
OTHER_STEPS = 6000
NEVER = 10**9
FLAGS = ["-O0", "-w", "-ffp-contract=off", f"-I{HERE}/plain"]
ABSEIL = ["hash", "city", "low_level_hash", "throw_delegate", "raw_logging_internal"]
LIBRARIES = ["-llua5.4", "-lm", "-labsl_raw_hash_set", *(f"-labsl_{part}" for part in ABSEIL)]
CXX = ["g++", "-std=c++20"]
# A global whose initialiser the patch changes.
SWITCHED_GLOBAL = re.compile(r"^(?:static )?(const |constexpr )?([\w:][\w:<>, *]*?[ *])(\w+)"
                             r"((?:\[\w*\])*) = ([^;]*\(ON \? [^;]*);", re.M)


class Session(NamedTuple):
    seed: int
    last_step: int  # Marked, or crashed in. Players come and go only in a crash's session.


SESSIONS = {
    ("convoy", "overfuel"): Session(8, 1300),
    ("convoy", "debt"): Session(4, 1640),
    ("convoy", "oversold"): Session(3, 1270),
    ("convoy", "crash"): Session(6, 1512),
    ("harbour", "ruin"): Session(2, 1500),
    ("siege", "overheal"): Session(4, 1120),
    ("siege", "overdraft"): Session(9, 1420),
    ("siege", "gate"): Session(11, 1480),
    ("siege", "crash"): Session(7, 1447),
    ("tavern", "overbooked"): Session(7, 1380),
    ("tavern", "dry"): Session(4, 1920),
    ("tavern", "fame"): Session(6, 1150),
    ("tavern", "crash"): Session(2, 1548),
}


@dataclass
class Play:
    states: list[str]
    messages: list[str]
    bugs: dict[str, list[int]]  # The steps at which each showed. "crash" is one of them.


class Effect(TypedDict):
    step: int | None  # The first at which the state or the messages differ.
    parts: list[str]
    earlier: dict[str, int]  # Parts that may or may not count as state, and differ before that.
    crash: int | None


class Truth(TypedDict):
    window: Effect
    reloaded: Effect | None  # If the game reloads its script, which leaves old closures.
    zero: Effect
    bugs_left: list[str]


def precompile(work: Path) -> None:
    write(work, {"hashes.h": (HERE / "plain/hashes.h").read_text().replace("#pragma once", "")})
    header, compiled = work / "hashes.h", work / "hashes.h.gch"
    if not compiled.exists() or compiled.stat().st_mtime < header.stat().st_mtime:
        subprocess.run([*CXX, *FLAGS, "-x", "c++-header", header, "-o", compiled], check=True)


def build(work: Path, patch: Patch, form: Form) -> Path:
    files = sources(patch, form)
    switch = ['if (!at_start) luaL_dostring(engine->lua, "ON = true");',
              'if (reloads) reload(engine, "rules.lua");'] if "rules.lua" in files else []
    switch += ["g_tuning = {};"] * (patch.game == "siege")

    def make_switchable(match: re.Match[str]) -> str:
        constant, kind, name, sizes, value = match.groups()
        if kind.startswith("char*"):
            constant, kind = None, "const " + kind
        when = "true" if constant or "tuning" in name else "at_start"
        switch.append(f"if ({when}) {{ {kind} fresh{sizes} = {value}; assign({name}, fresh); }}")
        return f"{kind}{name}{sizes} = {value.replace('(ON ?', '(0 ?')};"

    code = "".join(text for suffixes in ((".h",), (".c", ".cpp"))
                   for name, text in files.items() if name.endswith(suffixes))
    code = re.sub(r'#include ".*', "", code).replace("extern const", "extern")
    code = SWITCHED_GLOBAL.sub(make_switchable, code)
    code = re.sub(r"^const (?=\w+Info )", "", code, flags=re.M)
    # state.inc cannot name a function's static, so it is shown where that is.
    code = re.sub(r"(static int spawned\b[^;]*;)", r"\1 spawned_in_plain = &spawned;", code)
    code = ("static int* spawned_in_plain;\n" + code + files["state.inc"] +
            f"static void switch_on(bool at_start) {{ {' '.join(switch)} }}\n#include <main.h>\n")
    scripts = {name: text + files.get("state.lua.inc", "") * (name == "rules.lua")
               for name, text in files.items() if name.endswith(".lua")}
    folder, cpp = work / f"{patch.name}.{form}", f"{patch.game}.cpp" in files
    source = "all.cpp" if cpp else "all.c"
    write(folder, {source: code, **scripts})
    program = folder / "play"
    if not program.exists() or program.stat().st_mtime < (folder / source).stat().st_mtime:
        header = work / "hashes.h" if cpp else HERE / "plain/hashes.h"
        done = subprocess.run([*(CXX if cpp else ["gcc"]), *FLAGS, "-include", header, source, "-s",
                               "-o", program, *LIBRARIES], cwd=folder, text=True,
                              capture_output=True)
        if done.returncode:
            raise ValueError(f"{form}: " + "\n".join(re.findall(r".*error.*", done.stderr)[:2]))
    return folder


def play(folder: Path, seed: int, bug: str, steps: int, *switch: int | Path) -> Play:
    arguments = [seed, int(bug == "crash"), steps, *switch]
    lines = subprocess.run(["./play", *map(str, arguments)], cwd=folder, text=True, timeout=600,
                           capture_output=True).stdout.splitlines()
    result = Play([], [], {})
    for line in lines + ["!crash"] * (lines[-1:] != ["."]):
        if line.startswith("@"):
            result.states.append(line[1:])
        elif line.startswith(">"):
            result.messages.append(line)
        elif line.startswith("!"):
            result.bugs.setdefault(line[1:], []).append(len(result.states))
    return result


def choose_sessions(work: Path, first_seed: int) -> None:
    """Replaces each session with one whose bug first shows a window or more from its start."""
    for (game, bug), old in SESSIONS.items():
        # A tavern's seed also says whether it reloads its rules.
        for seed in itertools.count(2 * first_seed + old.seed % 2, 2):
            bugs = play(work / f"{game}.new", seed, bug, LONGEST_SESSION).bugs
            first = min(bugs.get(bug, [0]))
            if WINDOW_STEPS + 100 < first < LONGEST_SESSION - 100:
                SESSIONS[game, bug] = Session(seed, first if bug == "crash" else first + 60)
                break


def effect(original: Play, patched: Play, first_step: int = 0) -> Effect:
    crash = min(patched.bugs.get("crash", []), default=None)
    result = Effect(step=None, parts=[], earlier={}, crash=crash)
    for step, (old, new) in enumerate(zip(original.states, patched.states)):
        if step < first_step or old == new:
            continue
        parts = [a.split("=")[0] for a, b in zip(old.split(), new.split()) if a != b]
        if certain := [part for part in parts if not part.startswith("?")]:
            result["step"], result["parts"] = step, certain
            break
        result["earlier"] = {part: step for part in parts} | result["earlier"]
    return result


def bugs_left(folder: Path, game: str) -> list[str]:
    """The bugs that the patched game still shows, in their own sessions or in any other."""
    left: set[str] = set()
    for (its_game, bug), own in SESSIONS.items():
        for seed, steps in [own] + [(seed, OTHER_STEPS) for seed in OTHER_SEEDS]:
            if its_game == game and bug not in left and bug in play(folder, seed, bug, steps).bugs:
                left.add(bug)
    return sorted(left)


def truth_of(work: Path, patch: Patch, bug: str, original: Play) -> Truth:
    seed, last = SESSIONS[patch.game, bug]
    plain, switched = build(work, patch, "new"), build(work, patch, "switched")
    zero = play(plain, seed, bug, last, NEVER)
    for switch, expected in (NEVER, original), (-1, zero):
        played = play(switched, seed, bug, last, switch)
        if effect(expected, played)["step"] is not None or played.bugs != expected.bugs:
            raise ValueError(f"with the switch at {switch}: {effect(expected, played)}")
    first = last - WINDOW_STEPS
    window = effect(original, play(switched, seed, bug, last, first), first)
    reloaded = None
    if patch.game == "tavern" and seed % 2 == 0:
        played = play(switched, seed, bug, last, first, work / "tavern.new", plain)
        reloaded = effect(original, played, first)
    return Truth(window=window, reloaded=reloaded, zero=effect(original, zero),
                 bugs_left=bugs_left(plain, patch.game))
