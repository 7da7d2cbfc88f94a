"""A patch's call that no room records is noticed, whatever else the game calls or imports."""
import pytest

from harness import INCONCLUSIVE, SOURCE
from workshop import Workshop, edited, world

OLDER = SOURCE / "tests/fixtures/games-e554561"
GAME = world("int hp = 100;", "if (n == 80) { getpgrp(); /* more */ }", headers=["unistd.h"])
PIPE = "int ends[2]; if (pipe(ends) == 0) hp = 1;"
RAW_PIPE = """int ends[2]; long result = 22;
    asm volatile("syscall" : "+a"(result) : "D"(ends) : "rcx", "r11", "memory");
    if (result == 0) hp = 1;"""


@pytest.fixture
def shop(tmp_path):
    return Workshop(tmp_path)


@pytest.mark.parametrize("call, words", [(PIPE, "calls pipe"), (RAW_PIPE, "calls syscall 22")],
                         ids=["import", "raw"])
def test_after_the_first_call_of_an_import_that_the_room_allowed(shop, call, words):
    original, patch, harmless = shop.build_all(GAME, edited(GAME, "/* more */", call),
                                               edited(GAME, "/* more */", "getpgrp();"))
    shop.env = {**shop.env, "TICKREC_ALLOW_IMPORTS": "getpgrp"}
    rerun = ["rerun", shop.play(original, 100, lead=50), "--build"]
    del shop.env["TICKREC_ALLOW_IMPORTS"]
    assert words in shop.json(*rerun, patch, code=INCONCLUSIVE)["reason"]
    shop.tickrec(*rerun, harmless)


@pytest.mark.parametrize("first", [0, 100])
def test_in_a_session_that_does_not_say_what_its_room_allowed(shop, first):
    source = (OLDER / "caller.cpp").read_text()
    patch, harmless = shop.build_all(edited(source, "== 1000", "== 150"),
                                     edited(source, "== 150", "== 160"),
                                     options=["-O2", "-fvisibility=hidden"])
    rerun = ["rerun", OLDER / "caller.tickrec", "--from", first, "--build"]
    assert "calls pipe" in shop.json(*rerun, patch, code=INCONCLUSIVE)["reason"]
    assert shop.json(*rerun, harmless)["verdict"] == "identical"
