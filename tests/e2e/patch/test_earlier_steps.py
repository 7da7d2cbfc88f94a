"""The window and the session are two questions, and each answer names its own (rule 21)."""
import pytest

from harness import CHECK_FAILED, DIFFERS
from workshop import Workshop, edited, world

BOSS = world("int hp = 0, steps = 0; /* more */", "++steps; if (n == 200) hp = 500;",
             headers=["vector"])
LAST = 37_000


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    return Workshop(tmp_path_factory.mktemp("shop"))


@pytest.fixture(scope="module")
def session(shop):
    return shop.play(shop.build(BOSS), LAST)


def test_by_default_a_change_before_the_window_is_found(shop, session):
    case = [session, "--build", shop.build(edited(BOSS, "500", "900"))]
    done = shop.tickrec("rerun", *case, code=DIFFERS)
    assert done.stderr.startswith("No difference in state or messages, in steps 36700 to 37000. ")
    assert done.stdout.startswith("Differs: the patch first changes step 200, of steps 0 to 37000.")
    assert shop.json("batch", *case, code=DIFFERS)["failed"] == 1


def test_whoever_asks_for_the_window_alone_is_told_so(shop, session):
    case = [session, "--build", shop.build(edited(BOSS, "500", "900"))]
    report = shop.json("rerun", *case, "--from", 36700)
    assert [report[key] for key in ("verdict", "question", "method", "evidence", "untried_steps")
            ] == ["identical", "window", "graft", ["hashes", "messages"], [[1, 36700]]]
    assert shop.tickrec("rerun", *case, "--from", 36700).stdout == (
        "No difference in state or messages, in steps 36700 to 37000.\n"
        "Tried by a graft, from the recorded world of step 36700, against the live room's hashes "
        "and messages.\n"
        "The patch did not play steps 1 to 36700. With --from 0 it plays them too.\n")
    quick, = shop.json("batch", *case, "--quick")["cases"]
    assert quick["summary"].endswith("only from the recorded world of step 36700.")
    assert not report["confirmed"] and not quick["report"]["confirmed"]
    assert shop.json("batch", *case, "--from", 0, code=DIFFERS)["failed"] == 1


def test_a_harmless_patch_is_confirmed(shop, session):
    patch = shop.build(edited(BOSS, "++steps;", "steps += n < 99'999 ? 1 : 2;"))
    report = shop.json("rerun", session, "--build", patch)
    assert [report[key] for key in ("verdict", "question", "confirmed", "untried_steps")] == [
        "identical", "window", True, []]


def test_a_patch_that_relies_on_its_own_past_is_not_said_to_crash(shop):
    game = world("int* weapon = nullptr; int blows = 0;", """
        if (n == 100) { /* spawn */ }
        if (n == 800 && weapon) blows += *weapon;""")
    original, patch = shop.build_all(
        game, edited(game, "/* spawn */", "weapon = new int(1);", " && weapon", ""))
    report = shop.json("rerun", shop.play(original, 900), "--build", patch, code=DIFFERS)
    assert (report["verdict"], report["first_difference"]["step"]) == ("differs", 100)


def test_a_batch_fails_a_check_that_only_the_patchs_own_room_breaks(shop):
    original, patch = shop.build_all(
        BOSS, edited(BOSS, "500", "-1", "++steps;", "steps += 1 + (n == 800);"))
    case, = shop.json("batch", shop.play(original, 900), "--build", patch,
                      *shop.check("expect(w.hp > 0)"), code=CHECK_FAILED)["cases"]
    assert case["report"]["first_difference"]["step"] == 200
    assert case["summary"].startswith("Step 600")


@pytest.mark.parametrize("step", [1, 200, 900, 901, 18_000, 18_001, LAST - 1, LAST])
def test_the_session_shows_a_change_that_lasts_one_step(shop, session, step):
    patch = shop.build(edited(BOSS, "++steps;", f"steps += 1 + (n == {step}) - (n == {step + 1});"))
    report = shop.json("rerun", session, "--build", patch, "--from", 0, code=DIFFERS)
    assert (report["question"], report["method"], report["first_step"]) == ("session", "graft", 0)
    assert report["first_difference"] == {"step": step, "more_fields": False, "fields": [
        {"path": "steps", "original": str(step), "patched": str(step + 1)}]}


def test_it_names_the_first_of_several_intervals_that_differ(shop, session):
    patch = shop.build(edited(BOSS, "++steps;", "steps += 1 + (n % 7001 == 0);"))
    report = shop.json("rerun", session, "--build", patch, "--from", 0, code=DIFFERS)
    assert report["first_difference"]["step"] == 7001
    assert report["untried_steps"] == [[7001 + 180 * 30 + 1, LAST]]


def test_a_harmless_patch_is_identical_in_all_of_it(shop, session):
    patch = shop.build(edited(BOSS, "++steps;", "steps += n < 99'999 ? 1 : 2;"))
    report = shop.json("rerun", session, "--build", patch, "--from", 0)
    assert (report["verdict"], report["untried_steps"], report["last_matched_step"]) == (
        "identical", [], LAST)


def test_an_early_crash_is_found(shop, session):
    patch = shop.build(edited(BOSS, "hp = 500", "__builtin_trap()"))
    report = shop.json("rerun", session, "--build", patch, "--from", 0, code=DIFFERS)
    assert (report["verdict"], report["patched"]["stop"]["step"]) == ("crashed", 200)


def test_one_step_is_played_from_the_one_before(shop, session):
    rerun = ["rerun", session, "--build", shop.build(edited(BOSS, "500", "900"))]
    assert shop.json(*rerun, "--step", 200, code=DIFFERS)["first_step"] == 199
    assert shop.json(*rerun, "--step", 199)["first_step"] == 198
    assert shop.json(*rerun, "--step", 201, code=DIFFERS)["first_difference"]["step"] == 200
    assert shop.json(*rerun, "--from", 201, "--to", 201)["untried_steps"] == [[1, 200]]


def test_a_slow_step_before_the_window_hides_no_hang(shop):
    game = world("volatile int loads = 1;", "if (n == 100) { sleep(2); /* more */ }",
                 headers=["unistd.h"])
    original, patch = shop.build_all(game, edited(game, "/* more */", "while (loads) sleep(1);"))
    report = shop.json("rerun", shop.play(original, 900), "--build", patch, "--step-timeout", "5s",
                       "--from", 0, code=DIFFERS)
    assert (report["patched"]["stop"]["kind"], report["patched"]["stop"]["step"]) == ("hung", 100)


def test_where_a_graft_keeps_its_constants_is_no_earlier_difference(shop):
    game = world("long gold = 0; std::source_location at;",
                 "if (n == 10) at = std::source_location::current(); /* more */",
                 headers=["source_location"])
    report = shop.try_patch(game, "/* more */", "if (n > 999999) gold += 3;")
    assert (report["verdict"], report["confirmed"]) == ("identical", True)


def test_a_harmless_patch_is_confirmed_though_its_function_has_kept_an_exception(shop):
    game = world("long gold = 0; std::exception_ptr kept;", """
        if (n == 10) try { throw std::runtime_error("x"); } catch (...) {
          kept = std::current_exception();
        } /* more */""", headers=["stdexcept"])
    report = shop.try_patch(game, "/* more */", "if (n > 999999) gold += 3;")
    assert report["verdict"] == "identical"
    assert shop.try_patch(game, '"x"', '"y"')["verdict"] not in ("identical", "equivalent")


def test_a_look_before_the_window_shows_the_patchs_own_past(shop, session):
    patch = "--build", shop.build(edited(BOSS, "500", "900"))

    def said(command, *arguments):
        return shop.tickrec(command, session, *arguments, *patch).stdout
    for step in 300, LAST - 300:
        assert said("inspect", "hp", "--step", step) == "hp = 900\n"
    assert said("blame", "hp", "--step", 300).startswith("step 200: 0 -> 900 at ")
    assert said("history", "hp", "--to", 300) == "step 300: 900\n"
    assert said("diff", 200, 201, "hp") == "No value differs.\n"
    assert said("inspect", "hp", "--step", 300, "--from", 250) == "hp = 500\n"
    assert said("inspect", "hp") == "hp = 500\n"
    assert said("inspect", "hp", "--from", 0) == "hp = 900\n"
    assert said("diff", 199, 200, "hp", "--from", 150) == "hp: 0 -> 900\n"
