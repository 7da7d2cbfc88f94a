"""A patch's call that no room records is noticed, whatever else the game calls or imports."""
import pytest

from harness import DIFFERS, INCONCLUSIVE, SOURCE
from workshop import Workshop, edited, serve, world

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
    shop.env = {**shop.env, "TICKREC_ALLOW_IMPORTS": "getpgrp,getpriority"}
    assert "calls pipe" in shop.json(*rerun, patch, code=INCONCLUSIVE)["reason"]
    assert shop.json(*rerun, harmless)["verdict"] in ("identical", "equivalent")


@pytest.mark.parametrize("when", ["n == 1", "n % 10 == 0", "made"])
def test_the_originals_own_call_can_be_allowed_to_the_patch(shop, when):
    source = world("int hp = 100; bool made = " + ("getpgrp() < -1;" if when == "made" else "0;"),
                   f"if ({when}) getpgrp(); if (n == 80) {{ hp -= 1; }} if (n == 999) {{ {PIPE} }}",
                   headers=["unistd.h"])
    original, patch, caller = shop.build_all(source, edited(source, "hp -= 1", "hp -= 2"),
                                             edited(source, "999", "80"))
    said = serve(original, folder := shop.new_folder(), 100, (), 50, shop.env, code=None).stderr
    assert "cannot be re-run" in said
    rerun = ["rerun", shop.marked_file_in(folder), "--build"]
    shop.env = {**shop.env, "TICKREC_ALLOW_IMPORTS": "getpgrp"}
    assert shop.json(*rerun, original)["verdict"] == "identical"
    assert shop.json(*rerun, patch, code=DIFFERS)["first_difference"]["step"] == 80
    assert "calls pipe" in shop.json(*rerun, caller, code=INCONCLUSIVE)["reason"]


def test_until_then_it_ends_a_proof(shop):
    source = world("int hp = 100;", "getpgrp(); if (n == 280) hp -= 200; if (hp < 0) abort();",
                   headers=["unistd.h"])
    original, fix = shop.build_all(source, edited(source, "hp -= 200", "hp = 0"))
    file = shop.play(original, 300, lead=50, crashes=True)
    assert shop.prove(file, fix)["doubt"] == "unrecorded"
    shop.env = {**shop.env, "TICKREC_ALLOW_IMPORTS": "getpgrp"}
    proof = shop.prove(file, fix)
    assert proof["verdict"] == "proved" and "what getpgrp gives" in proof["not_compared"][0]


def prove_sleeper(shop):
    source = edited((OLDER / "sleeper.cpp").read_text(), "std::abort()", "health = 0")
    return shop.prove(OLDER / "sleeper.tickrec",
                      shop.build(source, options=["-O2", "-fvisibility=hidden"]))


def test_a_proof_says_how_to_allow_a_call_that_ends_its_plays(shop):
    proof = prove_sleeper(shop)
    assert proof["verdict"] == "inconclusive"
    assert "TICKREC_ALLOW_IMPORTS=getpgrp" in proof["advice"]
    shop.env = {**shop.env, "TICKREC_ALLOW_IMPORTS": "getpgrp"}
    assert prove_sleeper(shop)["verdict"] == "proved"


@pytest.mark.xfail(strict=True, reason="a room of e554561 does not say what it allowed")
def test_a_proof_allows_what_such_a_room_allowed_and_never_called(shop):
    assert prove_sleeper(shop)["verdict"] == "proved"


def prove_with_own_call(shop, when, *patch):
    source = world("int hp = 100;",
                   f"if ({when}) getpgrp(); if (n == 280) hp -= 200; if (hp < 0) abort();",
                   headers=["unistd.h"])
    original, fix = shop.build_all(source, edited(source, *patch))
    return shop.prove(shop.play(original, 300, crashes=True), fix)


USES_THE_RESULT = ("hp -= 200", "hp -= getpgrp() > 1 ? 200 : 0")


@pytest.mark.parametrize("when", ["n == 10", "n % 100 == 0", "true", "n == 279"])
def test_a_proof_does_not_rest_on_a_new_use_of_the_originals_call(shop, when):
    proof = prove_with_own_call(shop, when, *USES_THE_RESULT)
    assert proof["verdict"] == "inconclusive" and "calls getpgrp" in proof["reason"]


def test_nor_on_a_session_that_does_not_say_what_its_room_allowed(shop):
    cure = "if (number == 180 && getpriority(PRIO_PROCESS, 0) == -1) health = 1; if (int ends"
    patch = shop.build(edited((OLDER / "caller.cpp").read_text(), "if (int ends", cure),
                       options=["-O2", "-fvisibility=hidden"])
    check = shop.check("expect(step.number ~= 180 or w.health ~= 100)")
    assert shop.prove(OLDER / "caller.tickrec", patch, *check)["verdict"] != "proved"


@pytest.mark.parametrize("call, words", [
    ("if (socket(AF_INET, SOCK_DGRAM, 0) < 0) abort();", "calls socket"),
    ("if (getpgrp() < 0) abort();", "calls getpgrp"),
    ("tickrec::OutsideWorld outside; int ends[2]; if (pipe(ends) != 0) exit(1);", "calls pipe"),
    ("tickrec::OutsideWorld outside;"
     "if (socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0) < 0) abort();", "calls socket")],
    ids=["socket", "other", "scope", "as_syslog"])
def test_a_patch_that_stops_for_a_call_that_only_the_sandbox_refuses_does_not_crash(
        shop, call, words):
    game = world("int hp = 1;", "if (n == 80) { /* more */ }",
                 headers=["cstdlib", "sys/socket.h", "unistd.h"])
    report = shop.try_patch(game, "/* more */", call)
    assert report["verdict"] == "inconclusive" and words in report["reason"]


def test_one_that_logs_as_it_crashes_where_the_room_did_still_crashes(shop):
    game = world("int hp = 1;", """
        if (n == 80) { { tickrec::OutsideWorld outside; close(socket(AF_UNIX, SOCK_DGRAM, 0)); }
                       hp = 2, abort(); }""", headers=["cstdlib", "sys/socket.h", "unistd.h"])
    original, patch = shop.build_all(game, edited(game, "hp = 2", "hp = 3"))
    file = shop.play(original, 100, crashes=True)
    assert shop.json("rerun", file, "--build", patch, code=None)["verdict"] == "crashed"


def test_so_does_one_that_calls_syslog_as_it_crashes_in_another_step(shop):
    game = world("int hp = 1;", 'if (n == 800) syslog(LOG_DEBUG, "fatal"), abort();',
                 headers=["cstdlib", "syslog.h"])
    assert shop.try_patch(game, "800", "80")["verdict"] == "crashed"


def test_one_that_has_outlived_that_refusal_does(shop):
    game = world("int hp = 1;", """
        { tickrec::OutsideWorld outside; close(socket(AF_INET, SOCK_DGRAM, 0)); }
        if (n == 80) { /* more */ }""", headers=["cstdlib", "sys/socket.h", "unistd.h"])
    assert shop.try_patch(game, "/* more */", "abort();")["verdict"] == "crashed"
