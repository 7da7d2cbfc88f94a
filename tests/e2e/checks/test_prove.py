"""Checks, and the commands that use them: find, prove and batch."""
import functools
import shutil
from xml.etree import ElementTree

import pytest

from duel import DAMAGE_CHECK, SHIELD_CHECK, Desk, build
from harness import (BUILD, CANNOT_BE_TESTED, CHECK_FAILED, COULD_NOT_RUN, DIFFERS, INCONCLUSIVE,
                     OK)

GAMES = BUILD / "tests" / "games"


@pytest.fixture
def desk(tmp_path):
    return Desk(tmp_path)


@pytest.fixture(scope="module")
def room(tmp_path_factory):
    return Desk(tmp_path_factory.mktemp("desk")).record()


@pytest.mark.parametrize("variant, check, flags, verdict", [
    ("fixed", DAMAGE_CHECK, [], "proved"),
    ("fixed", DAMAGE_CHECK, ["--from", 0], "proved"),
    ("fixed", DAMAGE_CHECK, ["--to", 125], "not_reproduced"),
    ("fixed", SHIELD_CHECK, ["--from", 120], "already_broken"),
    ("wrong_fix", DAMAGE_CHECK, [], "still_fails"),
    ("pacifist", DAMAGE_CHECK, [], "never_exercised"),
    ("shy", DAMAGE_CHECK, [], "never_exercised"),
    ("crashing", DAMAGE_CHECK, [], "crashed")], ids=lambda value: str(value)[:16].strip())
def test_only_a_real_fix_is_proved(desk, room, variant, check, flags, verdict):
    proof = desk.json("prove", room.file, "--build", build(variant), "--check",
                      desk.write("check.lua", check), *flags,
                      code=OK if verdict == "proved" else CHECK_FAILED)
    assert proof["verdict"] == verdict


@pytest.mark.parametrize("check", [DAMAGE_CHECK, SHIELD_CHECK], ids=["symptom", "cause"])
def test_a_proof_that_starts_too_late_says_how_to_start_earlier(desk, room, check):
    done = desk.tickrec("prove", room.file, "--build", build("fixed"), "--from", 120, "--check",
                        desk.write("check.lua", check), code=CHECK_FAILED)
    assert "already" in done.stdout and "--from 0" in done.stdout


def test_a_crash_is_shown_and_needs_a_check_only_if_its_cause_comes_earlier(desk):
    room = desk.record("crash")
    assert desk.json("rerun", room.file)["original"]["stop"]["step"] == 170
    seen = desk.json("inspect", room.file, "luck")
    assert (seen["step"], seen["unfinished"]["step"]) == (169, 170)
    assert [action["text"] for action in seen["unfinished"]["actions"]] == ["hit 2"]
    assert "Step 169" in desk.tickrec("inspect", room.file, "luck").stdout
    assert 'step 170, which never finished:\n  input from client 1: "hit 2"' in desk.tickrec(
        "inspect", room.file).stdout
    assert desk.json("inspect", room.file, "--step", 168)["unfinished"] is None
    fix = ["prove", room.file, "--build", build("fixed")]
    assert "plays differently from step 112" in desk.json(*fix, code=INCONCLUSIVE)["reason"]
    assert desk.json(*fix, "--check", desk.write("cause.lua", SHIELD_CHECK))["verdict"] == "proved"
    assert desk.json("prove", room.file, "--build", build("calm"))["verdict"] == "proved"
    assert desk.json("prove", room.file, "--build", build("talkative"),
                     code=CHECK_FAILED)["verdict"] == "crashed"


@pytest.fixture(scope="module")
def late_mark(tmp_path_factory):
    """A hoarder's room of the given way, marked long after its start."""
    desk = Desk(tmp_path_factory.mktemp("desk"))
    return functools.cache(lambda way: desk.record_late(way, GAMES / "hoarder_original.so"))


def test_a_tagged_pointer_to_a_function_is_no_obstacle(desk, late_mark):
    report = desk.json("rerun", late_mark("high tag"), "--build", GAMES / "hoarder_unoptimised.so")
    assert (report["verdict"], report["method"]) == ("identical", "graft")


@pytest.mark.parametrize("way", ["offset", "hash", "constant key", "global key", "constant offset",
                                 "global offset"])
def test_nor_is_a_hidden_address(desk, way):
    file = desk.record(way, GAMES / "hoarder_original.so").file
    report = desk.json("rerun", file, "--build", GAMES / "hoarder_generous.so", "--to", 155,
                       "--afresh")
    assert (report["verdict"], report["method"]) == ("identical", "graft")


def test_a_table_of_the_games_own_whose_keys_move_is_made_anew(desk):
    file = desk.record("coin key", GAMES / "hoarder_original.so").file
    report = desk.json("rerun", file, "--build", GAMES / "hoarder_new_field.so", code=None)
    assert "Coin" in report["from_step_0"]
    # In a world of its own the key has another slot, and the game plays the same.
    assert desk.json("rerun", file, "--build", GAMES / "hoarder_new_field.so", "--ignore",
                     "registry")["verdict"] == "equivalent"


@pytest.mark.parametrize("flag, words", [("--serve", "Started afresh at step 36100"),
                                         ("--take-over", "Replayed from step 0")])
def test_a_new_session_has_no_globals_outside_its_world(desk, late_mark, flag, words):
    said = desk.tickrec("rerun", late_mark("hash"), "--build", GAMES / "hoarder_generous.so", flag,
                        "--afresh", "--trust", "--", "true").stderr
    assert words in said and "outside the sandbox" in said


def test_offsets_into_a_struct_that_the_patch_reshapes_settle_nothing(desk):
    file = desk.record("", GAMES / "hoarder_tween.so").file
    report = desk.json("rerun", file, "--build", GAMES / "hoarder_tween_new_field.so", code=None)
    assert report["from_step_0"] and "tweens[0].field" in report["reason"]


def test_the_address_of_a_libc_function_follows_a_patch(desk):
    file = desk.record("addresses", GAMES / "borrower_original.so").file
    report = desk.json("rerun", file, "--build", GAMES / "borrower_new_import.so")
    assert report["verdict"] in ("identical", "equivalent") and report["method"] == "graft"


def test_a_proof_does_not_rest_on_an_unseen_address_that_is_used_late(desk, late_mark):
    check = desk.write("check.lua", """
        local before
        function check(world)
          if before then expect(world.total - before <= 5) end
          before = world.total
        end""")
    proof = desk.json("prove", late_mark("hash"), "--build", GAMES / "hoarder_generous.so",
                      "--afresh", "--check", check, code=CHECK_FAILED)
    assert (proof["verdict"], proof["method"]) == ("still_fails", "graft")


def test_a_kept_lambda_hides_no_difference(desk):
    file = desk.record("lambda", GAMES / "hoarder_original.so").file
    report = desk.json("rerun", file, "--build", GAMES / "hoarder_generous.so", "--afresh",
                       code=DIFFERS)
    assert (report["first_step"], report["first_difference"]["step"]) == (100, 160)


@pytest.mark.parametrize("flag", ["--step", "--from"])
def test_a_patch_must_play_the_step_that_crashed_to_be_proved(desk, flag):
    room = desk.record("crash")
    proof = desk.json("prove", room.file, "--build", build("talkative"), flag, 170,
                      code=CHECK_FAILED)
    assert (proof["verdict"], proof["patched"]["stop"]["step"]) == ("crashed", 170)


def test_find_reaches_back_before_the_window(desk, room):
    check = desk.write("check.lua", "function check(w) expect(w.fighters[1].health > 980) end")
    assert desk.json("find", room.file, "--check", check, code=CHECK_FAILED)["step"] == 25
    check = desk.write("check.lua", "function check(w) expect(#w.fighters == 4) end")
    assert desk.json("find", room.file, "--check", check)["step"] is None


def test_find_does_not_pass_a_check_that_was_never_exercised(desk, room):
    check = desk.write("check.lua", "function check(w) if w.luck > 0 then expect(false) end end")
    report = desk.json("find", room.file, "--check", check, code=CHECK_FAILED)
    assert (report["verdict"], report["step"]) == ("never_exercised", None)


def test_a_check_sees_actions_and_messages_and_keeps_its_locals(desk, room):
    check = desk.write("check.lua", """
        local hits = 0
        function check(world, step)
          expect(step.messages[1].data == "step " .. step.number)
          for _, action in each(step.actions) do
            if action.data:find("hit") then hits = hits + 1 end
          end
          if step.number == 200 then note("%d hits", hits) end
        end""")
    result = desk.json("rerun", room.file, "--check", check)["original"]["check"]
    assert (result["exercised"], result["notes"]) == (101, ["step 200: 21 hits"])


@pytest.mark.parametrize("body, word", [
    ("expect(world.fihgters)", "fighters"),
    ("if kept then expect(kept.health > 0) end kept = world.fighters[0]", "from step 100"),
    ("io.open('x')", "io"),
    ("while true do end", "ran for over"),
    ("string.find(('a'):rep(200), ('a-'):rep(50) .. 'b')", "ran for over"),
    ("table.move({}, 1, 1 << 60, 2)", "ran for over"),
    ("local t = {} while true do t[#t + 1] = string.rep('x', 1 << 20) .. #t end", "memory"),
    ("this is not Lua", "check.lua:1")])
def test_a_broken_check_is_neither_a_pass_nor_a_failure(desk, room, body, word):
    check = desk.write("check.lua", f"function check(world) {body} end")
    assert word in desk.tickrec("rerun", room.file, "--check", check, code=COULD_NOT_RUN).stderr


def test_batch_suits_ci_and_bisect(desk, room):
    suite = desk.folder / "suite"
    suite.mkdir()
    for name in ("damage", "shield <&>"):
        desk.tickrec("export", room.file, "-o", suite / f"{name}.tickrec")
    assert desk.json("batch", suite)["passed"] == 2
    desk.tickrec("batch", suite, "--build", build("fixed"), code=DIFFERS)

    (suite / "damage.lua").write_text(DAMAGE_CHECK)
    (suite / "shield <&>.lua").write_text(SHIELD_CHECK)
    assert desk.json("batch", suite, "--build", build("fixed"))["passed"] == 2
    desk.tickrec("batch", suite, "--build", build("pacifist"), "--junit", desk.folder / "out.xml",
                 code=CHECK_FAILED)
    cases = ElementTree.parse(desk.folder / "out.xml").getroot()
    assert [[child.tag for child in case] for case in cases] == [["failure"], ["failure"]]
    assert [case[0].get("type") for case in cases] == ["never_exercised", "still_fails"]

    shutil.copy(suite / "damage.lua", suite / "broken.tickrec")
    assert desk.json("batch", suite, "--build", build("fixed"),
                     code=CANNOT_BE_TESTED)["errors"] == 1


def test_batch_fails_a_check_that_is_never_exercised_whatever_the_build(desk, room):
    check = ["--check", desk.write("check.lua", "function check() end")]
    for patch in ([], ["--build", build("original")]):
        assert desk.json("batch", room.file, *check, *patch, code=CHECK_FAILED)["failed"] == 1


def test_junit_is_well_formed_whatever_a_message_or_a_name_holds(desk, room):
    file = shutil.copy(room.file, desk.folder / "a\x01\uffff]]>'\".tickrec")
    check = desk.write("check.lua", r"""
        function check() expect(false, "%s", "\u{FFFF}\u{FFFE}\u{D800}\xff\1\r\n<&\"é") end""")
    desk.tickrec("batch", file, "--check", check, "--junit", desk.folder / "out.xml",
                 code=CHECK_FAILED)
    failure, = ElementTree.parse(desk.folder / "out.xml").iter("failure")
    assert r"\uffff\ufffe" in failure.get("message") and '<&"é' in failure.text


def test_a_fix_is_proved_however_close_to_the_failure_it_starts(desk, room):
    proof = desk.json("prove", room.file, "--build", build("fixed"), "--from", 111, "--check",
                      desk.write("check.lua", SHIELD_CHECK))
    assert (proof["verdict"], proof["first_step"]) == ("proved", 111)
