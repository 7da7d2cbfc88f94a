"""A converted world has the values that the new build would have had, where its rooms show them."""
import pytest

from harness import INCONCLUSIVE
from workshop import Workshop, edited, world

WEAPONS = "enum Weapon { kRifle, kBow, kAxe, kWeapons }; enum { kBurns = 1, kSlow = 2, kWet = 4 };"
# The bug's step depends on `wind`, so a tuned build meets it only in a converted world.
BUG = "wind += 1; if (wind == 200) hp = 6; if (n == 2990 && hp == 6) hp = 0;"
TUNING = ("wind += 1", "wind += 3")


@pytest.fixture
def shop(tmp_path):
    return Workshop(tmp_path)


def rebase(shop, members, step, before, *edits, keeps_start=True, code=0):
    """Gives the report, and a function that reads the new mark."""
    source = world(members + "int hp = 5, wind = 0;", step + BUG, before, ["vector"])
    old, new = shop.build_all(source, edited(source, *TUNING, *edits), options=["-g3"])
    mark = (shop.play if keeps_start else shop.play_without_start)(old, 3000, lead=50)
    file = shop.folder / "moved.tickrec"
    report = shop.json("rebase", mark, "--build", new, "-o", file, *shop.check("expect(w.hp > 0)"),
                       code=code)
    return report, lambda path: shop.json("inspect", file, path, "--step", 2990)["value"]


@pytest.mark.parametrize("when, keeps_start", [(9, False), (1000, True)])
def test_an_array_moves_with_its_enum_and_a_position_stays(shop, when, keeps_start):
    _, read = rebase(shop, "int ammo[kWeapons]{}; float pos[3] = {1, 2, 3};",
                     f"if (n == {when}) ammo[kRifle] = 50, ammo[kBow] = 8;", WEAPONS,
                     "kRifle, kBow, kAxe", "kAxe, kRifle, kBow", keeps_start=keeps_start)
    assert (read("ammo"), read("pos")) == ([0, 50, 8], [1, 2, 3])


def test_a_position_is_too_short_for_an_enum_that_grows(shop):
    _, read = rebase(shop, "Goal goal = Chase; int pos[3]{};", "if (n == 999) pos[1] = 7;",
                     "enum Goal { Idle, Chase, Flee };", "Idle, Chase", "Idle, Patrol, Chase",
                     keeps_start=False)
    assert (read("goal"), read("pos")) == ("Chase", [0, 7, 0])


def test_an_array_of_which_nothing_shows_the_order_is_refused(shop):
    report, _ = rebase(shop, "int ammo[kWeapons]{};", "if (n == 999) ammo[kRifle] = 50;", WEAPONS,
                       "kRifle, kBow", "kBow, kRifle", keeps_start=False, code=INCONCLUSIVE)
    assert "ammo may be indexed" in report["reason"]


@pytest.mark.parametrize("before, edits", [
    (WEAPONS, ("kBurns = 1, kSlow = 2, kWet = 4", "kNew = 1, kBurns = 2, kSlow = 4, kWet = 8")),
    ("\n#define kBurns 1\n#define kSlow 2\n#define kWet 4\n",
     ("kBurns 1", "kNew 1\n#define kBurns 2", "kSlow 2", "kSlow 4", "kWet 4", "kWet 8"))],
    ids=["enum", "defines"])
def test_flags_in_an_integer_get_their_new_bits(shop, before, edits):
    _, read = rebase(shop, "unsigned flags = 0, level = 0;",
                     "if (n == 1000) flags = kBurns | kWet, level = 5;", before, *edits)
    assert (read("flags"), read("level")) == (10, 5)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
def test_so_do_flags_that_only_lost_steps_set(shop):
    _, read = rebase(shop, "unsigned flags = 0;", "if (n == 1000) flags = kBurns;", WEAPONS,
                     "kBurns = 1, kSlow = 2", "kSlow = 1, kBurns = 2", keeps_start=False)
    assert read("flags") == 2


def test_a_tuned_value_is_new_unless_play_has_changed_it(shop):
    report, read = rebase(
        shop, "float rate = 1.5; int gold = 100, costs[2] = {3, 4}; std::vector<Foe> foes;",
        "if (n == 700) gold = 7; if (n % 1000 == 5) foes.emplace_back();",
        "struct Foe { int reach = 30; };", "1.5", "2.5", "= 100", "= 150", "{3, 4}", "{3, 9}",
        "= 30;", "= 35;", keeps_start=False)
    assert [read(path) for path in ("rate", "gold", "costs", "foes[2].reach")] == [
        2.5, 7, [3, 9], 35]
    kept = [note.split()[0] for note in report["carried_over"] if "keeps its recorded" in note]
    assert kept == ["gold"]


def test_a_field_that_moves_into_a_struct_keeps_its_value(shop):
    _, read = rebase(shop, "int gold = 0;", "if (n == 999) gold = 7;", "", "int gold = 0;",
                     "struct { long gems = 0; int gold = 0; } bag;", ") gold", ") bag.gold")
    assert read("bag.gold") == 7


@pytest.mark.parametrize("first, keeps_start", [(0, True), (0, False), (40, True)])
def test_a_value_that_play_has_set_to_the_old_first_one_stays(shop, first, keeps_start):
    _, read = rebase(shop, f"int owner = {first}, rate = 3;", f"if (n == 999) owner = ({first});",
                     "", f"owner = {first},", "owner = -1,", "rate = 3", "rate = 8",
                     keeps_start=keeps_start)
    assert (read("owner"), read("rate")) == (first, 8)
