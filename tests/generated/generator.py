"""Makes a game, its patches and its oracle from a seed. README.md explains the parts' notation."""
import random
import re
import sys
from collections.abc import Sequence
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.append(str(HERE.parent / "e2e" / "support"))
from harness import BIN, run  # noqa: E402
from workshop import Workshop, checkpoints  # noqa: E402

FIRST_STEP, LAST_STEP = 70, 130
STEPS_IN_AN_INTERVAL = 30  # So that the plays before and in the window are split.
SECTIONS = "types", "fields", "code", "create", "step", "show"
NUMBER = re.compile(r"#(!?\w+)#")
EXPRESSION = re.compile(r"<\?(\w+): (.*?)\|\|(.*?)\?>", re.S)
REWRITE = re.compile(r"<=(\w+): (.*?)\|\|(.*?)=>", re.S)
HEADERS = "".join(f"#include <{name}.h>\n" for name in ("math", "stdio", "stdlib", "string"))
GAME = """{types}
typedef struct World {{ u64 dice; {fields} }} World;
static World* volatile the_world;
{code}
static World* make_world(void) {{
  World* w = the_world = (World*)calloc(1, sizeof(World));
  {create}
  return w;
}}
static u64 roll(World* w) {{ return 2 + ((w->dice = w->dice * 6364136223846793005 + 11) >> 34); }}
{step_functions}
static void play(World* w, u64 n) {{ {step} }}
"""


def read_parts(name):
    parts = []
    for text in re.split(r"^=== .*\n", (HERE / name).read_text(), flags=re.M)[1:]:
        pieces = re.split(rf"^({'|'.join(SECTIONS)}): ", text, flags=re.M)[1:]
        parts.append(dict(zip(pieces[::2], pieces[1::2])))
    return parts


def with_prefix(text, prefix):
    text = re.sub(r"#(!?)(\w)#", rf"#\g<1>{prefix}\2#", text)
    return re.sub(r"(<[?=])(\w): ", rf"\g<1>{prefix}\2: ", text).replace("@", prefix)


def is_set_up(edit):
    return edit.startswith("!")


class Game:
    """Of parts for each kind of symbol and relocation. kinds.py has the other kinds."""

    template = GAME
    step_function = "{attribute} static void {name}(World* w, u64 n, u64 x) {{ {step} }}\n"
    step_call = "if (n % {period} == {phase}) {name}(w, n, roll(w));"
    recorded_frame, oracle_frame = "recorded.txt", "oracle.txt"
    share_of_cpp = 0.6

    def __init__(self, seed):
        self.random = dice = random.Random(seed)
        self.is_cpp = dice.random() < self.share_of_cpp
        self.compiler = dice.choice(["g++", "clang++-19"] if self.is_cpp else ["gcc", "clang-19"])
        self.options = [dice.choice(["-O0", "-O1", "-O2", "-O2", "-O3", "-Os"])]
        self.options += [option for option in ("-fvisibility=hidden", "-ffunction-sections",
                                               "-fdata-sections", "-fno-plt", "-flto",
                                               "-Wl,-z,pack-relative-relocs")
                         if dice.random() < 0.25]
        sections = dict.fromkeys([*SECTIONS, "step_functions"], "")
        for index, part in enumerate(self.draw_parts()):
            part = {name: with_prefix(text, f"p{index}_") for name, text in part.items()}
            attribute = dice.choice(["", "__attribute__((noinline))"])
            period = dice.choice([1, 2, 5, 13, 29])
            words = dict(name=f"p{index}", step=part["step"], attribute=attribute, period=period,
                         phase=dice.randrange(period))
            sections["step_functions"] += self.step_function.format(**words)
            part["step"] = self.step_call.format(**words)
            for name, text in part.items():
                sections[name] += text + "\n"
        self.text, self.show = self.template.format(**sections), sections["show"]
        self.numbers = {edit: dice.sample(range(3, 20), 2) for edit in NUMBER.findall(self.text)}
        self.rewrites = sorted({found[0] for found in REWRITE.findall(self.text)})
        self.edits = sorted({*self.numbers, *self.rewrites,
                             *(found[0] for found in EXPRESSION.findall(self.text))})

    def draw_parts(self) -> list[dict[str, str]]:
        parts = read_parts("parts.c.txt") + 2 * self.is_cpp * read_parts("parts.cpp.txt")
        return self.random.choices(parts, k=self.random.randint(3, 8))

    def draw_patch(self):
        """The names of its edits."""
        return sorted(set(self.random.choices(self.edits, k=self.random.choice([1, 1, 2, 2, 3]))))

    def edited(self, edits: Sequence[str]) -> str:
        text = NUMBER.sub(lambda m: str(self.numbers[m[1]][m[1] in edits]), self.text)
        for pattern in EXPRESSION, REWRITE:
            text = pattern.sub(lambda m: m[3 if m[1] in edits else 2].strip(), text)
        return text

    def switched(self, choice: str = '(on("{0}") ? ({2}) : ({1}))') -> str:
        """With each edit behind a switch. `choice` is given its name, the old text and the new."""
        text = REWRITE.sub(lambda m: m[2].strip(), self.text)
        text = EXPRESSION.sub(lambda m: choice.format(*m.groups()), text)
        return re.sub(NUMBER.pattern + r"(\.\d+f?|)",
                      lambda m: choice.format(m[1], *(f"{n}{m[2]}" for n in self.numbers[m[1]])),
                      text)

    def source(self, edits=()):
        return self.within(self.recorded_frame, self.edited(edits))

    def oracle_source(self):
        return self.within(self.oracle_frame,
                           f"{self.switched()}\nstatic void show(World* w) {{ {self.show} }}")

    def build(self, shop: Workshop, edits: Sequence[str] = ()) -> Path:
        return self.compile(shop, self.source(edits))

    def compile(self, shop: Workshop, source: str, *first_words: str) -> Path:
        folder, name = shop.new_folder(), "game.cpp" if self.is_cpp else "game.c"
        (folder / name).write_text(source)
        run(BIN / "tickrec-cc", *first_words, self.compiler, *["-std=c++20"] * self.is_cpp, "-w",
            *self.options, name, "-o", "game.so", env=shop.env, cwd=folder)
        return folder / "game.so"

    def record(self, shop: Workshop) -> Path:
        return shop.play(self.build(shop), LAST_STEP, checkpoints(STEPS_IN_AN_INTERVAL, LAST_STEP),
                         lead=LAST_STEP - FIRST_STEP)

    def draw_flags(self) -> list[str]:
        return ["--from", "0"] * (self.random.random() < 0.15)

    @staticmethod
    def within(frame, text):
        body = (HERE / frame).read_text().replace("\nGAME\n", f"\n{text}\n")
        body = body.replace("\nSWITCHES\n", "\n" + (HERE / "switches.txt").read_text())
        return f"{HEADERS}typedef unsigned long long u64;\n{body}"
