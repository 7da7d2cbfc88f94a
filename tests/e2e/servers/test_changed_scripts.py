"""An edited script is judged by messages, crashes and a check, since its heap must differ."""
import contextlib
import socket

import pytest

from harness import CANNOT_BE_TESTED, CHECK_FAILED, COULD_NOT_RUN, DIFFERS, INCONCLUSIVE, OK
from servers import ServerDesk, session_in
from workshop import edited

# As most engines do, it keeps the script's text.
SERVER = """
#include <arpa/inet.h>
#include <lua5.4/lauxlib.h>
#include <lua5.4/lualib.h>
#include <stdlib.h>
#include <tickrec/server.h>
char text[1000];
int frame, health;
lua_State* lua;
int main(int count, char** words) {
  const struct sockaddr_in client = {AF_INET, htons(atoi(words[1])), {htonl(INADDR_LOOPBACK)}};
  const int out = socket(AF_INET, SOCK_DGRAM, 0);
  FILE* file = fopen("scripts/potions.lua", "r");
  fread(text, 1, sizeof text - 1, file), fclose(file);
  luaL_openlibs(lua = luaL_newstate());
  if (luaL_dostring(lua, text)) abort();
  for (; frame < 150; ++frame) {
    int potion = frame % 7 + 1;
    if (frame % 5 == 0) tickrec_put_input(1 + frame % 3, &potion, sizeof potion);
    for (uint32_t player; tickrec_take_input(&player, &potion, sizeof potion);) {
      lua_getglobal(lua, "drink"), lua_pushinteger(lua, potion), lua_call(lua, 1, 1);
      health = lua_tointeger(lua, -1), lua_pop(lua, 1);
    }
    sendto(out, &health, sizeof health, 0, (const struct sockaddr*)&client, sizeof client);
    tickrec_end_step();
  }
  tickrec_mark(1, "tester", "");
}"""
SCRIPT = """
local health, drunk = 50, 0
function drink(potion)
  drunk = drunk + 1
  if potion == 5 then health = 120 else health = 50 + potion end
  return health
end"""
CHECK = "function check(world) expect(world.health <= 100) end"
FIX = edited(SCRIPT, "= 120", "= math.min(120, 100)")


@pytest.fixture(scope="module")
def desk(tmp_path_factory):
    with contextlib.closing(ServerDesk(tmp_path_factory.mktemp("desk"))) as desk:
        (desk.folder / "scripts").mkdir()
        (desk.folder / "scripts/potions.lua").write_text(SCRIPT)
        (desk.folder / "health.lua").write_text(CHECK)
        desk.program = desk.build_text("server.c", SERVER, "-llua5.4", "-lm")
        with socket.socket(type=socket.SOCK_DGRAM) as client:
            client.bind(("127.0.0.1", 0))
            desk.port = client.getsockname()[1]
            desk.tickrec("record", "--folder", "sessions", "--", desk.program, desk.port)
            desk.file = session_in(desk.folder)
            yield desk


def given(desk, script):
    (file := desk.new_folder() / "edited.lua").write_text(script)
    return "--file", f"potions.lua={file}"


def test_the_first_step_whose_messages_differ_is_named_with_what_was_not_compared(desk):
    case = desk.file, *given(desk, FIX), "--check", "health.lua"
    report = desk.json("rerun", *case, code=None)
    first_failure = report["original"]["check"]["first_failure"]
    assert (report["verdict"], report["first_difference"]["step"]) == ("differs", first_failure)
    assert first_failure > 10 and report["patched"]["check"]["outcome"] == "passed"
    assert report["evidence"] == ["messages", "check"]
    text = desk.tickrec("rerun", *case, code=None).stdout
    assert "Not compared: the state from step 0 on" in text


@pytest.mark.parametrize("edit", ["drunk + 1 -- of any kind", "drunk + potion"])
def test_an_edit_that_shows_in_neither_is_never_a_pass(desk, edit):
    case = desk.file, *given(desk, edited(SCRIPT, "drunk + 1", edit))
    assert desk.json("rerun", *case, code=INCONCLUSIVE)["doubt"] == "changed_files"
    desk.tickrec("batch", *case, code=CANNOT_BE_TESTED)


def test_a_script_that_crashes_the_server_is_caught(desk):
    for broken in (edited(SCRIPT, "= 120", "= nil + 1"), SCRIPT + " end"):
        report = desk.json("rerun", desk.file, *given(desk, broken), code=DIFFERS)
        assert report["verdict"] == "crashed"


@pytest.mark.parametrize("script, verdict, code", [
    (FIX, "proved", OK),
    (edited(SCRIPT, "= 120", "= 101"), "still_fails", CHECK_FAILED),
    (edited(SCRIPT, "= 120", "= drunk % 7 == 6 and 100 or 120"), "inconclusive", INCONCLUSIVE)],
    ids=["right", "wrong", "lucky"])
def test_a_fix_is_proved_and_a_wrong_one_is_not(desk, script, verdict, code):
    case = desk.file, *given(desk, script), "--check", "health.lua"
    proof = desk.json("prove", *case, code=code)
    assert proof["verdict"] == verdict, proof["explanation"]


def test_workers_take_changed_files_alone_or_with_a_build(desk, make_cluster):
    cluster = make_cluster(recorders=3, gateways=1, workers=1)
    mark = cluster.json("import", desk.file)["mark"]
    fix = mark, "--workers", *given(desk, FIX)
    check = "--check", desk.folder / "health.lua"
    rerun = cluster.tickrec("rerun", *fix, "--build", desk.program, code=DIFFERS)
    assert "changes step 25" in rerun.stdout and "played here" not in rerun.stderr
    assert cluster.json("prove", *fix, *check)["verdict"] == "proved"
    batch = cluster.tickrec("batch", *fix, *check, "--quick")
    assert "1 passed" in batch.stdout and "run here" not in batch.stderr
    lost = cluster.tickrec("rerun", mark, "--workers", "--file", desk.folder / "health.lua",
                           code=COULD_NOT_RUN)
    assert "the room never used" in lost.stderr
