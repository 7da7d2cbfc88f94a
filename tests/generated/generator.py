"""Makes a game, its patches and its oracle from a seed. README.md explains the parts' notation."""
import random
import re
from pathlib import Path

HERE = Path(__file__).parent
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
    def __init__(self, seed):
        self.random = dice = random.Random(seed)
        self.is_cpp = dice.random() < 0.6
        self.compiler = dice.choice(["g++", "clang++-19"] if self.is_cpp else ["gcc", "clang-19"])
        self.options = [dice.choice(["-O0", "-O1", "-O2", "-O2", "-O3", "-Os"])]
        self.options += [option for option in ("-fvisibility=hidden", "-ffunction-sections",
                                               "-fdata-sections", "-fno-plt", "-flto",
                                               "-Wl,-z,pack-relative-relocs")
                         if dice.random() < 0.25]
        parts = read_parts("parts.c.txt") + 2 * self.is_cpp * read_parts("parts.cpp.txt")
        sections = dict.fromkeys([*SECTIONS, "step_functions"], "")
        for index, part in enumerate(dice.choices(parts, k=dice.randint(3, 8))):
            part = {name: with_prefix(text, f"p{index}_") for name, text in part.items()}
            attribute = dice.choice(["", "__attribute__((noinline))"])
            sections["step_functions"] += \
                f"{attribute} static void p{index}(World* w, u64 n, u64 x) {{ {part['step']} }}\n"
            period = dice.choice([1, 2, 5, 13, 29])
            part["step"] = f"if (n % {period} == {dice.randrange(period)}) p{index}(w, n, roll(w));"
            for name, text in part.items():
                sections[name] += text + "\n"
        self.text, self.show = GAME.format(**sections), sections["show"]
        self.numbers = {edit: dice.sample(range(3, 20), 2) for edit in NUMBER.findall(self.text)}
        self.edits = sorted({*self.numbers, *(found[0] for pattern in (EXPRESSION, REWRITE)
                                              for found in pattern.findall(self.text))})

    def draw_patch(self):
        """The names of its edits."""
        return sorted(set(self.random.choices(self.edits, k=self.random.choice([1, 1, 2, 2, 3]))))

    def source(self, edits=()):
        text = NUMBER.sub(lambda m: str(self.numbers[m[1]][m[1] in edits]), self.text)
        for pattern in EXPRESSION, REWRITE:
            text = pattern.sub(lambda m: m[3 if m[1] in edits else 2].strip(), text)
        return self.within("recorded.txt", text)

    def oracle_source(self):
        def either(edit, old, new):
            return f'(on("{edit}") ? ({new}) : ({old}))'
        text = REWRITE.sub(lambda m: m[2].strip(), self.text)
        text = EXPRESSION.sub(lambda m: either(*m.groups()), text)
        text = re.sub(NUMBER.pattern + r"(\.\d+f?|)",
                      lambda m: either(m[1], *(f"{n}{m[2]}" for n in self.numbers[m[1]])), text)
        return self.within("oracle.txt", f"{text}\nstatic void show(World* w) {{ {self.show} }}")

    @staticmethod
    def within(frame, text):
        body = (HERE / frame).read_text().replace("\nGAME\n", f"\n{text}\n")
        return f"{HEADERS}typedef unsigned long long u64;\n{body}"
