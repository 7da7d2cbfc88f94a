"""A patch makes no difference only if it has played the steps before the window too."""
import pytest

from harness import CANNOT_BE_TESTED, DIFFERS, INCONCLUSIVE
from workshop import Workshop, edited, world

BOSS = world("int hp = 0; /* more */", "if (n == 200) hp = 500;", headers=["vector"])


@pytest.fixture
def shop(tmp_path):
    return Workshop(tmp_path)


def test_a_large_world_is_played_from_step_0(shop):
    game = edited(BOSS, "/* more */", "std::vector<char> land = std::vector<char>(40 << 20, 1);")
    original, patch = shop.build_all(game, edited(game, "500", "900"))
    report = shop.json("rerun", shop.play(original, 900), "--build", patch, code=DIFFERS)
    assert report["first_difference"]["step"] == 200


def test_a_late_mark_is_inconclusive_unless_its_steps_were_chosen(shop):
    original, patch = shop.build_all(BOSS, edited(BOSS, "500", "900"))
    file = shop.play(original, 37000)
    report = shop.json("rerun", file, "--build", patch, code=INCONCLUSIVE)
    assert "--from 0" in report["advice"] and "--from 36700" in report["advice"]
    shop.tickrec("batch", file, "--build", patch, code=CANNOT_BE_TESTED)
    shop.tickrec("rerun", file, "--build", patch, "--from", 0, code=DIFFERS)
    shop.tickrec("rerun", file, "--build", patch, "--from", 36700)
    shop.tickrec("rerun", file, "--build", original)
    shop.tickrec("export", file, "-o", shop.folder / "late.tickrec")
    shop.tickrec("batch", shop.folder / "late.tickrec", "--build", patch)


def test_one_step_does_not_say_where_the_patch_takes_over(shop):
    original, patch = shop.build_all(BOSS, edited(BOSS, "500", "900"))
    rerun = ["rerun", shop.play(original, 37000), "--build", patch]
    assert shop.json(*rerun, "--step", 900, code=DIFFERS)["first_difference"]["step"] == 200
    assert "--from 36899" in shop.json(*rerun, "--step", 36900, code=INCONCLUSIVE)["advice"]
    shop.tickrec(*rerun, "--step", 36900, "--from", 36899)


@pytest.mark.parametrize("seconds", [2, 4])
def test_a_slow_step_before_the_window_hides_no_hang(shop, seconds):
    game = world("volatile int loads = 1;", f"if (n == 100) {{ sleep({seconds}); /* more */ }}",
                 headers=["unistd.h"])
    original, patch = shop.build_all(game, edited(game, "/* more */", "while (loads) sleep(1);"))
    report = shop.json("rerun", shop.play(original, 900), "--build", patch, "--step-timeout", "3s",
                       code=None)
    assert report["verdict"] != "identical"
