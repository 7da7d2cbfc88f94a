"""Games whose patches often rewrite a part and change it at once. README.md describes them."""
import re
from collections.abc import Sequence
from pathlib import Path

from generator import FIRST_STEP, LAST_STEP, Game, Workshop, read_parts, run
from harness import BIN
from workshop import LUA_HOST, edited


class Rewritten(Game):
    parts = ""

    def draw_parts(self) -> list[dict[str, str]]:
        return self.random.choices(read_parts(self.parts), k=self.random.randint(3, 6))

    def draw_patch(self) -> list[str]:
        """A rewrite, a real change to the same part, or both."""
        part = self.random.choice(self.edits).lstrip("!").split("_")[0] + "_"
        own = [edit for edit in self.edits if edit.lstrip("!").startswith(part)]
        rewrites = [edit for edit in own if edit in self.rewrites]
        changes = [edit for edit in own if edit not in rewrites]
        pools = self.random.choice([[rewrites], [changes], *3 * [[rewrites, changes]]])
        return sorted(self.random.choice(pool or own) for pool in pools)


class Refactoring(Rewritten):
    parts = "refactorings.cpp.txt"
    share_of_cpp = 1


class Stack(Rewritten):
    """A server whose state is in the locals of the function that ends its steps."""

    parts = "stacks.c.txt"
    step_function = ""
    step_call = "if (n % {period} == {phase}) {{ const u64 x = roll(); {step} }}"
    template = """{types}
{code}
static u64 dice;
__attribute__((noinline)) static u64 roll(void) {{
  return 2 + ((dice = dice * 6364136223846793005 + 11) >> 34);
}}
static void* serve(void* last) {{
  {fields}
  {create}
  for (u64 n = 0;; ++n) {{
    if (n > 0) {{ {step} }}
    if (end_step(n, (u64)last)) {{ {show} }}
    if (has_ended(n, (u64)last)) return NULL;
  }}
}}
"""

    def source(self, edits: Sequence[str] = ()) -> str:
        has_thread = len(self.text) % 2
        return self.within("server.txt", f"#define HAS_THREAD {has_thread}\n"
                                         f"#define LAST_STEP {LAST_STEP}\n{self.edited(edits)}")

    def oracle_source(self) -> str:
        return self.within("server_oracle.txt", self.switched())

    def build(self, shop: Workshop, edits: Sequence[str] = ()) -> Path:
        return self.compile(shop, self.source(edits), "--server")

    def record(self, shop: Workshop) -> Path:
        folder = shop.new_folder()
        run(BIN / "tickrec", "record", "--folder", folder, "--", self.build(shop), env=shop.env,
            cwd=folder)
        return next(folder.glob("*.tickrec"))

    def draw_flags(self) -> list[str]:
        first = self.random.choice([0, FIRST_STEP, FIRST_STEP])
        return ["--from", str(first), "--to", str(LAST_STEP)]


class Script(Rewritten):
    parts = "parts.lua.txt"
    step_function = "function {name}(n, x) {step} end\n"
    step_call = "if n % {period} == {phase} then {name}(n, roll()) end"
    template = """state = {{ dice = 0 }}
local function roll()
  state.dice = state.dice * 6364136223846793005 + 11
  return 2 + (state.dice >> 34)
end
{code}
{step_functions}
function on_step(n) {step} end
"""
    CONSTANT = re.compile(r"CONSTANT (\w+) = (.*)")
    HOST = edited(LUA_HOST, "lua_settop", """luaL_requiref(lua, "table", luaopen_table, 1);
        luaL_requiref(lua, "coroutine", luaopen_coroutine, 1); lua_settop""")

    def oracle_source(self) -> str:
        script = self.CONSTANT.sub(r"constants.\1 = function() return \2 end",
                                   self.switched('(on("{0}") and ({2}) or ({1}))'))
        return self.within("lua_oracle.txt",
                           f'R"lua({script}\nfunction show() {self.show} end)lua"')

    def build(self, shop: Workshop, edits: Sequence[str] = ()) -> Path:
        return shop.build(self.HOST, self.CONSTANT.sub(r"local \1 = \2", self.edited(edits)))
