"""Gives `prove` true and false fixes of a generated bug. Plain builds tell which is which."""
import itertools
import random
from collections.abc import Iterator
from pathlib import Path

from generator import EXPRESSION, NUMBER, Game, Workshop, read_parts, run
from workshop import INPUT, world

# How right a verdict is, the method, the verdict, and the case.
Result = tuple[str, str | None, str, str]
Session = list[tuple[int, int, int]]  # Each input's step, player and number.
STEPS, OTHER_SESSIONS, OTHER_STEPS = 900, 20, 2700
RULES = """#include <vector>
struct Rules {{
  u64 dice = 0;
  bool is_tested = false, harm = false;
  {fields}
  u64 roll() {{ return (dice = dice * 6364136223846793005 + 11) >> 34; }}
  void play(u64 n, const std::vector<u64>& inputs) {{
    is_tested = harm = false;
    {step}
  }}
}};"""
PLAY = """std::vector<u64> inputs;
    for (const auto& action : actions)
      inputs.push_back(atoi(std::string(tickrec::data_of(action)).c_str()));
    rules.play(n, inputs);"""


def draw_session(dice: random.Random, steps: int, players: int, rate: float) -> Session:
    return [(step, player, dice.randrange(1000)) for step in range(1, steps + 1)
            for player in range(1, players + 1) if dice.random() < rate]


class Bug:
    def __init__(self, shop: Workshop, seed: int) -> None:
        self.shop, self.random = shop, random.Random(seed)
        text = RULES.format(**self.random.choice(read_parts("bugs.cpp.txt")))
        self.text = NUMBER.sub(lambda _: str(self.random.randint(3, 20)), text)
        self.edits = sorted({found[0] for found in EXPRESSION.findall(text)})
        self.last, self.last_input = 0, 0  # Of the marked failure, which a false fix may name.

    def rules(self, edits: tuple[str, ...]) -> str:
        return (f"constexpr u64 LAST = {self.last}, LAST_INPUT = {self.last_input};\n"
                + EXPRESSION.sub(lambda m: m[3 if m[1] in edits else 2], self.text))

    def failures(self, edits: tuple[str, ...], sessions: list[Session]) -> list[int]:
        """The first failing step of each in a plain build, or 0."""
        program = self.shop.new_folder() / "plain"
        run("g++", "-w", "-xc++", "-", "-o", program, env=None,
            input=Game.within("bug_oracle.txt", self.rules(edits)))
        lines = "".join(f"{step} {number}\n" for session in sessions
                        for step, _, number in [*session, (0, 0, 0)])
        return list(map(int, run(program, input=lines, env=None).stdout.split()))


def judge(verdict: str, is_fix: bool) -> str:
    if verdict == "proved":
        return "right" if is_fix else "wrong"
    if verdict in ("inconclusive", "never_exercised"):
        return "inconclusive" if is_fix else "right"
    return "right" if not is_fix and verdict in ("still_fails", "crashed") else "wrong"


def try_proofs(shop: Workshop, seed: int, patches: int) -> Iterator[Result]:
    bug = Bug(shop, seed)
    dice = bug.random
    pace = dice.randint(2, 4), dice.choice([0.05, 0.1, 0.2])
    sessions = [draw_session(dice, STEPS, *pace) for _ in range(OTHER_SESSIONS)]
    bug.last, session = max(zip(bug.failures((), sessions), sessions))
    if bug.last == 0:
        return
    bug.last_input = [number for step, _, number in session if step == bug.last][-1]
    session = [one for one in session if one[0] <= bug.last + 20]
    others = [session] + [draw_session(dice, OTHER_STEPS, *pace) for _ in range(OTHER_SESSIONS)]
    crashes = dice.random() < 0.3

    def build(edits: tuple[str, ...]) -> Path:
        return shop.build(world("Rules rules;", PLAY + "if (rules.harm) abort();" * crashes,
                                "using u64 = uint64_t;\n" + bug.rules(edits),
                                ["cstdlib", "string"]))

    file = shop.play(build(()), bug.last + 20,
                     [(step, INPUT, player, number) for step, player, number in session],
                     lead=dice.choice([60, 300]), crashes=crashes)
    check = [] if crashes else shop.check("if w.rules.is_tested then expect(not w.rules.harm) end")
    drawn = [*itertools.combinations(bug.edits, 1), *itertools.combinations(bug.edits, 2)]
    for edits in dice.sample(drawn, min(patches, len(drawn))):
        failures = sum(map(bool, bug.failures(edits, others)))
        patch = build(edits)
        proof = shop.prove(file, patch, *check, "--jobs", 1)
        yield (judge(proof["verdict"], failures == 0), "a false fix" if failures else "a true fix",
               proof["verdict"], f"{' '.join(edits)}: fails {failures} sessions, "
               f"{proof.get('explanation')}: "
               f"prove {file} --build {patch} {' '.join(map(str, check))}")
