"""Each asserts the right answer where the README's known issues say that there is another."""
import pytest

from harness import DIFFERS
from workshop import Workshop, edited, world

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


@pytest.fixture
def shop(tmp_path):
    return Workshop(tmp_path)


def test_a_change_before_the_window_is_found(shop):
    game = world("int hp = 0;", "if (n == 200) hp = 500;")
    original, patch = shop.build_all(game, edited(game, "500", "900"))
    shop.tickrec("rerun", shop.play(original, 37_000), "--build", patch, code=DIFFERS)


def test_a_patch_that_relies_on_its_own_past_is_not_said_to_crash(shop):
    game = world("int* weapon = nullptr; int blows = 0;", """
        if (n == 100) { /* spawn */ }
        if (n == 36'900 && weapon) blows += *weapon;""")
    original, patch = shop.build_all(
        game, edited(game, "/* spawn */", "weapon = new int(1);", " && weapon", ""))
    report = shop.json("rerun", shop.play(original, 37_000), "--build", patch, code=None)
    assert report["verdict"] == "differs"
