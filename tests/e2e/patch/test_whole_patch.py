"""All of a patch runs: its set-up, initialisers and assets too. Or else it is inconclusive."""
import pytest

from duel import Desk
from harness import BUILD, CHECK_FAILED, DIFFERS, INCONCLUSIVE, OK

GAMES = BUILD / "tests" / "rerun"
VOICE_CHECK = "function check(world) expect(world.voice >= 0) end"
FIX = {"< -9 then": "<  0 then"}


def gambler(variant):
    return GAMES / f"gambler_{variant}.so"


@pytest.fixture(scope="module")
def desk(tmp_path_factory):
    return Desk(tmp_path_factory.mktemp("desk"))


@pytest.fixture(scope="module")
def early(desk):
    return desk.record("", gambler("original")).file


@pytest.fixture(scope="module")
def late(desk):
    return desk.record_late("", gambler("original"))


@pytest.mark.parametrize("variant, step, path, reason", [
    ("new_start", 0, "purse", "how a room is set up"),
    ("new_first_step", 1, "tables", "the room's start"),
    # With the old static it would first differ in step 180, where it changes a rule too.
    ("new_bonus", 60, "tips", "a static's initialiser")])
def test_what_ran_before_the_window_is_run_again(desk, early, late, variant, step, path, reason):
    report = desk.json("rerun", early, "--build", gambler(variant), code=DIFFERS)
    difference = report["first_difference"]
    assert (difference["step"], difference["fields"][0]["path"]) == (step, path)
    assert reason in report["from_step_0"]

    report = desk.json("rerun", late, "--build", gambler(variant), code=INCONCLUSIVE)
    assert report["verdict"] == "inconclusive"
    assert reason in report["reason"] and "--from 0" in report["advice"]


def test_a_patch_that_leaves_set_up_alone_starts_at_the_window(desk, late):
    assert desk.tickrec("rerun", late, "--build", gambler("original")).stdout == (
        "No difference in state or messages, in steps 36100 to 36200.\n")
    other = desk.folder / "other.so"
    other.write_bytes(gambler("original").read_bytes().replace(b"extra draws:", b"other draws:"))
    assert desk.tickrec("rerun", late, "--build", other, "--from", 36100).stdout == (
        "No difference in state or messages, in steps 36100 to 36200, from the recorded world of "
        "step 36100.\nThe patch did not play steps 31 to 36100. With --from 0 it plays them too.\n")


def test_a_value_can_be_ignored(desk, early):
    patch = ["--build", gambler("new_first_step"), "--ignore", "tables"]
    assert desk.json("rerun", early, *patch)["first_step"] == 100
    assert desk.json("batch", early, *patch)["passed"] == 1


@pytest.mark.parametrize("mark", ["early", "late"])
def test_a_build_that_cannot_open_a_room_passes_nothing(desk, request, mark):
    case = [request.getfixturevalue(mark), "--build", gambler("unopenable")]
    check = ["--check", desk.write("true.lua", "function check() expect(true) end")]
    report = desk.json("rerun", *case, code=DIFFERS)
    assert report["verdict"] == "crashed"
    assert "tables are missing" in report["patched"]["stop"]["how"]
    assert desk.json("prove", *case, *check, code=CHECK_FAILED)["verdict"] == "crashed"
    assert desk.json("batch", *case, code=DIFFERS)["failed"] == 1
    assert desk.json("batch", *case, *check, code=None)["failed"] == 1


def bard(desk, edits, variant="original"):
    library = (GAMES / "bard" / f"bard_{variant}.so").read_bytes()
    for old, new in edits.items():
        assert library.count(old.encode()) == 1 and len(old) == len(new)
        library = library.replace(old.encode(), new.encode())
    (desk.folder / "bard.so").write_bytes(library)
    return desk.folder / "bard.so"


@pytest.fixture(scope="module")
def song(desk):
    return desk.record("", GAMES / "bard/bard_original.so").file


def test_a_script_that_the_game_reloads_is_proved_on_the_marks_own_window(desk, song):
    proof = desk.json("prove", song, "--build", bard(desk, FIX), "--check",
                      desk.write("voice.lua", VOICE_CHECK))
    assert (proof["verdict"], proof["first_step"]) == ("proved", 100)
    assert proof["first_difference"]["step"] == 145
    assert proof["carried_over"] == ["the asset bard.lua was reloaded"]


def uncommented(*lines):
    return {f"--[[ {line} ]]": f"     {line}   " for line in lines}


def test_a_scripts_new_counter_has_its_past_and_its_new_constant_needs_none(desk, song):
    constant = uncommented("local sung = 0", "if sung == 25 then state.voice = 1 end")
    assert desk.json("rerun", song, "--build", bard(desk, constant))["first_step"] == 100
    counter = uncommented("sung = sung + 1") | constant
    report = desk.json("rerun", song, "--build", bard(desk, counter), "--from", 100, code=DIFFERS)
    assert "sung is new" in report["from_step_0"] and report["first_difference"]["step"] == 125


@pytest.mark.parametrize("key, lines, step", [
    ("encores", ["if step % 30 == 0 then state.encores = (state.encores or 0) + 1 end"], 30),
    ("bows", ["if step % 30 == 0 then bows = (bows or 0) + 1 end"], 30),
    # Without its past, this one would lose its voice in step 130.
    ("tired", ["if step == 50 then state.tired = true end",
               "if step == 130 and not state.tired then state.voice = 1 end"], 50)])
def test_a_key_that_a_script_first_sets_in_play_has_its_past(desk, song, key, lines, step):
    case = [song, "--build", bard(desk, uncommented(*lines)), "--from", 100]
    report = desk.json("rerun", *case, code=DIFFERS)
    assert (report["first_step"], report["first_difference"]["step"]) == (0, step)
    assert f"{key} is new" in report["from_step_0"]
    report = desk.json("rerun", *case, "--afresh", code=DIFFERS)
    assert (report["first_step"], report["started_afresh"]) == (100, [f"the Lua key {key}"])


@pytest.mark.parametrize("words, lines", [
    ("a Lua key that is computed by the function at bard:",
     ['if step == 50 then state["ti" .. "red"] = true end',
      "if step == 130 and not state.tired then state.voice = 1 end"]),
    ("the Lua key voice is new",
     ["if step == 50 then state.promises.voice = 1 end",
      "if step == 130 and not state.promises.voice then state.voice = 1 end"])])
def test_so_has_a_key_that_is_computed_or_that_another_table_has(desk, song, words, lines):
    report = desk.json("rerun", song, "--build", bard(desk, uncommented(*lines)), code=DIFFERS)
    assert (report["first_step"], report["first_difference"]["step"]) == (0, 50)
    assert words in report["from_step_0"]


def test_a_script_that_is_not_reloaded_is_played_from_step_0(desk):
    file = desk.record("no reload", GAMES / "bard/bard_original.so").file
    report = desk.json("rerun", file, "--build", bard(desk, FIX), code=DIFFERS)
    assert "bard.lua" in report["from_step_0"] and report["first_difference"]["step"] == 145


@pytest.mark.parametrize("variant, edits, code, step", [
    ("original", {"= state or {": "=          {"}, OK, None),
    ("original", {"{ voice = 85,": "{ voice = 86,"}, DIFFERS, 0),
    ("new_binding", {"--[[ .. encore() ]]": "     .. encore()   "}, DIFFERS, 5)],
    ids=["wipes the state", "new first value", "new binding"])
def test_a_reload_that_is_not_the_whole_patch_is_not_relied_on(desk, song, variant, edits, code,
                                                               step):
    report = desk.json("rerun", song, "--build", bard(desk, edits, variant), code=code)
    assert report["from_step_0"]
    assert (report["first_difference"] or {}).get("step") == step


@pytest.mark.parametrize("config, edits, reason", [
    ("", {"applause + 20": "applause + 21"}, "which the patch edits"),
    ("cheers", {"CHEER = 1": "CHEER = 2"}, "its own copy of 'CHEER'")])
def test_a_closure_that_a_reload_leaves_behind_is_not_played_with_its_old_rules(desk, config, edits,
                                                                                reason):
    file = desk.record(config, GAMES / "bard/bard_original.so").file
    report = desk.json("rerun", file, "--build", bard(desk, edits), "--from", 100, code=DIFFERS)
    assert reason in report["from_step_0"] and report["first_difference"]["step"] == 150


def test_moving_code_and_data_keeps_the_order_of_a_lua_table_and_its_random_numbers(desk, song):
    assert desk.json("rerun", song, "--build", bard(desk, {}, "moved"),
                     "--from", 0)["verdict"] == "identical"


def test_a_difference_that_moving_code_would_cause_is_not_put_down_to_a_patch(desk):
    file = desk.record("visible hash", BUILD / "tests/games/hoarder_original.so").file
    report = desk.json("rerun", file, "--build", BUILD / "tests/games/hoarder_unoptimised.so",
                       "--from", 0, code=INCONCLUSIVE)
    assert report["verdict"] == "inconclusive"
