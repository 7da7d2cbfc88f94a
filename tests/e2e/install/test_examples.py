"""The examples, built outside the checkout against the installed package, as a studio would."""
import json
import re

import pytest

from harness import DIFFERS, SOURCE, run
from studio import COMPILERS, Studio

# glibc then behaves as on a processor from before 2011.
OLD_PROCESSOR = "glibc.cpu.hwcaps=-AVX512F,-AVX2,-FMA,-FMA4,-AVX"

CLIENT = """
#include <tickrec/client.h>
int main(int count, char**) { return count > 1 && tickrec_client_open("", 0) != nullptr; }
"""


@pytest.fixture(scope="module", params=COMPILERS)
def studio(request, tmp_path_factory):
    made = Studio(tmp_path_factory.mktemp("studio"), request.param)
    (made.source / "client.cpp").write_text(CLIENT)
    with open(made.source / "CMakeLists.txt", "a") as lists:
        lists.write("add_executable(client client.cpp)\n"
                    "target_link_libraries(client PRIVATE tickrec::client)\n")
    made.build("build", "-O2")
    return made


def test_every_example_reruns_exactly_and_through_patches(studio):
    sessions = {game: studio.record(game) for game in ("orchard", "scripted", "engine")}
    for game, session in sessions.items():
        studio.run("tickrec", "doctor", f"build/{game}.so")
        assert studio.rerun(session)["verdict"] == "identical"

    # The live room's maths must not depend on its processor either.
    studio.env["GLIBC_TUNABLES"] = OLD_PROCESSOR
    on_old_processor = studio.record("scripted")
    del studio.env["GLIBC_TUNABLES"]
    assert studio.rerun(on_old_processor)["verdict"] == "identical"

    studio.build("moved", "-O0", *sessions)
    for game, session in sessions.items():
        assert studio.rerun(session, "--build", f"moved/{game}.so")["first_difference"] is None

    orchard = studio.source / "orchard/orchard.cpp"
    orchard.write_text(orchard.read_text()
                       .replace("int score = 0;", "int bonus = 1;\n  int score = 0;")
                       .replace("(Player, tree, score)", "(Player, tree, bonus, score)")
                       .replace("player.score += ", "player.score += player.bonus + "))
    studio.build("moved", "-O0", "orchard")
    report = studio.rerun(sessions["orchard"], "--build", "moved/orchard.so", "--afresh",
                          code=DIFFERS)
    assert (report["method"], report["first_difference"]["step"]) == ("from_step_0", 1)
    assert "players[0].second.score" in json.dumps(report["first_difference"])


def test_a_patch_to_a_lua_game_is_grafted_even_if_a_table_has_addresses_for_keys(studio):
    scripted = studio.source / "scripted/scripted.cpp"
    plain = scripted.read_text()
    keyed = plain.replace("lua_settop(lua, 0);", """for (const char& key : kKeys) {
        lua_pushboolean(lua, true);
        lua_rawsetp(lua, LUA_REGISTRYINDEX, &key);
      }
      lua_settop(lua, 0);""").replace("    cpSpaceStep(", """for (const char& key : kKeys) {
        if (lua_rawgetp(lua, LUA_REGISTRYINDEX, &key) == LUA_TNIL) tickrec_fail("a key is lost");
        lua_pop(lua, 1);
      }
      cpSpaceStep(""").replace("struct Ball {", "const char kKeys[9]{}; struct Ball {")
    for source in (keyed, plain):
        scripted.write_text(source)
        studio.build("build", "-O2", "scripted")
        session = studio.record("scripted")
        scripted.write_text(source.replace("1.0 / kStepsPerSecond", "2.0 / kStepsPerSecond"))
        studio.build("moved", "-O0", "scripted")
        report = studio.rerun(session, "--build", "moved/scripted.so", code=DIFFERS)
        assert report["method"] == "graft" and report["patched"]["stop"] is None, report
    scripted.write_text(plain)


def test_the_guide_shows_the_example_as_it_is():
    guide = (SOURCE / "docs/integration.md").read_text()
    example = (SOURCE / "examples/orchard/orchard.cpp").read_text()
    shown = "".join(re.findall(r"<!-- orchard -->\n```cpp\n(.*?)```", guide, re.S))
    assert shown.split() == example.split("\n", 1)[1].split()
    assert len(example.splitlines()) <= 50


@pytest.mark.parametrize("compiler", COMPILERS)
def test_a_draw_that_is_not_const_does_not_compile(compiler):
    example = (SOURCE / "examples/orchard/orchard.cpp").read_text()
    done = run(compiler, "-std=c++20", "-fsyntax-only", "-I", SOURCE / "include", "-xc++", "-",
               input=example.replace("draw() const", "draw()"), env=None, code=1)
    assert "make draw() const" in done.stderr
