"""Builds small games from their text, with patches, and records them with any actions."""
import itertools
import json
import random
from concurrent.futures import ThreadPoolExecutor

from duel import Desk
from harness import BIN, OK, run, wait_until

INPUT, JOIN, LEAVE, BACKEND, CUSTOM, MARK, PAUSE = 0, 1, 2, 5, 256, 65534, 65535
AFTER_SECOND_BASE = 2000

LUA_HOST = """
#include <lua5.4/lua.hpp>
#include <tickrec/game.hpp>
struct World {
  World(uint64_t, std::string_view) {
    luaL_requiref(lua, "_G", luaopen_base, 1);
    luaL_requiref(lua, "math", luaopen_math, 1);
    luaL_requiref(lua, "string", luaopen_string, 1);
    lua_settop(lua, 0);
    run("math.randomseed(7)");
    run(tickrec::asset("rules.lua"));
  }
  bool reload(std::string_view asset) { return run(tickrec::asset(std::string(asset))), true; }
  void run(std::string_view script) {
    check(luaL_loadbuffer(lua, script.data(), script.size(), "=rules") || lua_pcall(lua, 0, 0, 0));
  }
  void check(int status) { if (status != LUA_OK) tickrec_fail(lua_tostring(lua, -1)); }
  void step(uint64_t n, tickrec::Actions) {
    lua_getglobal(lua, "on_step");
    lua_pushinteger(lua, n);
    check(lua_pcall(lua, 1, 0, 0));
  }
  lua_State* lua = luaL_newstate();
};
TICKREC_GAME(World, "scripted", 30);
"""


def world(members, step, before="", headers=()):
    """A game's source. `step` has its number `n` and its `actions`."""
    includes = "".join(f"#include <{name}>\n" for name in (*headers, "tickrec/game.hpp"))
    return f"""{includes}{before}
        struct World {{
          World(uint64_t, std::string_view) {{}}
          void step(uint64_t n, tickrec::Actions actions) {{ {step} }}
          {members}
        }};
        TICKREC_GAME(World, "small", 30);"""


def engine(members, step, before=""):
    """One that owns its memory, and saves only its `drops`."""
    return world(members + """
        std::vector<int> drops;
        static uint64_t heap_bytes(std::string_view) { return 1 << 20; }
        void save() const { for (int drop : drops) tickrec_save(&drop, sizeof drop); }
        static World* load(std::string_view bytes) {
          World* loaded = new World(0, "");
          for (size_t at = 0; at < bytes.size(); at += 4) {
            int drop;
            bytes.copy((char*)&drop, 4, at);
            loaded->drops.push_back(drop);
          }
          return loaded;
        }""", step, before, ["vector"])


def checkpoints(every, last):
    """Actions that have the room keep one so often. Each is another player's press."""
    return [(step + 2, MARK, step, "-") for step in range(every, last - every + 1, every)]


def edited(text, *pairs):
    for old, new in zip(pairs[::2], pairs[1::2]):
        assert old in text
        text = text.replace(old, new)
    return text


class Workshop(Desk):
    """A desk with a compiler."""

    numbers = itertools.count()

    def new_folder(self):
        folder = self.folder / f"made{next(self.numbers)}"
        folder.mkdir()
        return folder

    def build(self, source, script=None, compiler="g++", options=()):
        folder = self.new_folder()
        (folder / "game.cpp").write_text(source)
        more = []
        if script is not None:
            (folder / "rules.lua").write_text(script)
            more = ["--tickrec-assets=rules.lua", "-l:liblua5.4.a"]
        run(BIN / "tickrec-cc", compiler, "-std=c++20", "-O1", "-fno-delete-null-pointer-checks",
            "-w", "game.cpp", "-o", "game.so", *more, *options, env=self.env, cwd=folder)
        return folder / "game.so"

    def build_all(self, *sources, **options):
        with ThreadPoolExecutor(2) as pool:
            return list(pool.map(lambda source: self.build(source, **options), sources))

    def build_scripts(self, *scripts):
        with ThreadPoolExecutor(2) as pool:
            return list(pool.map(lambda script: self.build(LUA_HOST, script), scripts))

    def play(self, game, steps, actions=(), lead=300, crashes=False, folder=None):
        """Returns the recording's file. An action is (step, kind, client, text)."""
        folder = folder or self.new_folder()
        done = serve(game, folder, steps, actions, lead, self.env, None if crashes else OK)
        assert (done.returncode != 0) == crashes
        return self.marked_file_in(folder)

    def play_without_start(self, game, steps, actions=(), **options):
        """An export of a late mark. The room waits for a second base, which it could outrun."""
        def has_second_base(file):
            done = self.tickrec("rerun", file, "--from", step, "--to", step, "--json", code=None)
            return json.loads(done.stdout).get("checkpoint_step")

        folder, step = self.new_folder(), AFTER_SECOND_BASE
        actions = [*actions, (step + 1, PAUSE, 0, folder / "go")]
        with ThreadPoolExecutor() as pool:
            file = pool.submit(self.play, game, steps, actions, folder=folder, **options)
            try:
                wait_until(lambda: any(map(has_second_base, folder.glob("*.tickrec"))),
                           "the room has a second base")
            finally:
                (folder / "go").touch()
        return self.without_start(file.result())

    def marked_file_in(self, folder):
        file, = wait_until(lambda: list(folder.glob("*.tickrec")), "the file is there")
        wait_until(lambda: self.tickrec("export", file, "-o", self.new_folder() / "probe.tickrec",
                                        code=None).returncode == OK, "the file has a mark")
        return file

    def check(self, body, before=""):
        """The flag for a check that has `w` and `step`."""
        path = self.new_folder() / "check.lua"
        path.write_text(f"{before}\nfunction check(w, step)\n{body}\nend")
        return ["--check", path]

    def try_patch(self, source, *edits, flags=(), steps=100, **options):
        """The report on a game's patch, which takes over 50 steps before the end."""
        game, patch = self.build_all(source, edited(source, *edits), **options)
        file = self.play(game, steps, lead=50)
        return self.json("rerun", file, "--build", patch, *flags, code=None)

    def prove(self, file, patch, *flags):
        return self.json("prove", file, "--build", patch, *flags, code=None)


def serve(game, folder, steps, actions, lead, env, code=OK):
    lines = "".join("{} {} {} {}\n".format(*action) for action in actions)
    return run(BIN / "acting-server", game, folder, steps, lead, env=env, input=lines, code=code)


def mark_in(cluster, game, steps, actions=(), lead=300):
    env = {**cluster.env, "TICKREC_CONFIG": str(cluster.folder / "room.toml"),
           "TICKREC_MACHINE": "rooms"}
    mark = serve(game, "", steps, actions, lead, env).stdout.split()[-1]
    wait_until(lambda: cluster.tickrec("show", mark, code=None).returncode == OK, "it is listed")
    return mark


def padded(library):
    """Makes it too large for one message, with bytes that nothing loads."""
    dice = random.Random(0)
    with open(library, "ab") as file:
        file.writelines(dice.randbytes(256) + bytes(3840) for _ in range(65 * 256))
    return library
