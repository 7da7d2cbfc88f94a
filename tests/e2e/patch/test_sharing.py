"""Whether two pointers lead to one object is state, whatever the patch does to its type."""
import pytest

from workshop import Workshop, world


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    return Workshop(tmp_path_factory.mktemp("shop"))


KITS = {
    "shared": ("std::shared_ptr<Kit> first = std::make_shared<Kit>(), second;",
               "std::make_shared<Kit>(*first)", "first"),
    "plain": ("Kit* first = new Kit; Kit* second = nullptr;", "new Kit(*first)", "first"),
    "member": ("int level = 1; Kit kits[2]; Kit* second = nullptr;", "new Kit(kits[1])",
               "&kits[1]"),
}


def try_kit(shop, case, shares, *edits, fields="int ammo = 30;"):
    members, copy, same = KITS[case]
    game = world(members, f"if (n == 80) second = {copy};",
                 f"struct Kit {{ {fields} int grenades = 2; }};", ["memory"])
    report = shop.try_patch(game, copy, same if shares else copy, *edits)
    return report["verdict"], (report["first_difference"] or {}).get("step")


@pytest.mark.parametrize("shares", [True, False], ids=["shares", "copies"])
@pytest.mark.parametrize("fields", ["long ammo", "long added = 0; int ammo"], ids=["wide", "added"])
@pytest.mark.parametrize("case", KITS)
def test_new_sharing_of_a_changed_struct_differs(shop, case, fields, shares):
    assert try_kit(shop, case, shares, "int ammo", fields) == (
        ("differs", 80) if shares else ("equivalent", None))


@pytest.mark.parametrize("case", KITS)
def test_new_sharing_of_a_struct_that_starts_with_a_text_differs(shop, case):
    assert try_kit(shop, case, True, fields='char name[8] = "kit";') == ("differs", 80)


def test_a_stale_pointer_that_meets_a_resized_struct_does_not_share_it(shop):
    game = world("std::deque<Kit*> kits; std::vector<void*> seen;",
                 "kits.push_back(new Kit); if (n % 7 == 0) seen.push_back(kits.back());"
                 "while (kits.size() > 2 + n % 5) delete kits.front(), kits.pop_front();",
                 "struct Kit { int ammo = 30; short grenades = 2; double weight = 1.5; };",
                 ["deque", "vector"])
    report = shop.try_patch(game, "int ammo", "long ammo", flags=["--from", "0"])
    assert report["verdict"] == "equivalent" or "seen" in report["possible_difference"]["reason"]


@pytest.mark.parametrize("members, tiles", [
    ("std::span<Chunk> active; std::vector<Chunk> chunks{8};"
     "bool is_set = (active = std::span(chunks).subspan(2, 3), true);", "chunks[3].tiles"),
    ("std::variant<int, Chunk> zone = Chunk(); Chunk* current = &std::get<1>(zone);",
     "std::get<1>(zone).tiles")], ids=["span", "variant"])
@pytest.mark.parametrize("tile, verdict", [(7, "differs"), (1, "equivalent")])
def test_the_bytes_of_a_changed_struct_are_compared_though_two_routes_lead_there(
        shop, members, tiles, tile, verdict):
    game = world(members, f"if (n == 80) {tiles}[9] = 1;",
                 "struct Chunk { int visits = 0; uint8_t tiles[64] = {}; };",
                 ["span", "variant", "vector"])
    report = shop.try_patch(game, "int visits", "long visits", "[9] = 1", f"[9] = {tile}")
    assert report["verdict"] == verdict, report


def try_shield(shop, step, *edits):
    """The patch's temporary gives the shield another address."""
    game = world("Shield* shield = nullptr; std::string* volatile label = nullptr;",
                 f"if (n == 60) {{ /*FIRST*/ shield = new Shield; }} {step}",
                 "struct Shield { int charge = 75; double angle = 1, radius = 3, heat = 4; };",
                 ["string"])
    first = "Shield* volatile spare = new Shield; shield = new Shield; delete spare; return;"
    return shop.try_patch(game, "/*FIRST*/", first, *edits)


def test_an_object_that_only_the_patch_frees_is_not_passed(shop):
    report = try_shield(shop, "/*HIT*/", "/*HIT*/", "if (n == 80) delete shield;")
    assert report["verdict"] == "inconclusive" and "step 80" in report["reason"], report


def test_one_that_both_free_is(shop):
    report = try_shield(shop, "if (n == 80) delete shield;")
    assert report["verdict"] == "equivalent", report


def test_a_pointer_into_a_structs_own_text_leaves_its_reorder_harmless(shop):
    game = world("Player* player = new Player; const char* leader = player->name;",
                 "player->score += n;",
                 'struct Player { int hp = 9, team = 1; char name[16] = "ann"; long score = 0; };')
    report = shop.try_patch(game, 'char name[16] = "ann"; long score = 0;',
                            'long score = 0; char name[16] = "ann";')
    assert report["verdict"] == "equivalent", report


@pytest.mark.xfail(strict=True, reason="journal/bugs/freed-in-one-world.md")
def test_a_block_that_both_free_and_one_uses_again_at_once_is_no_difference(shop):
    game = world("std::vector<Shield*> all; Shield* last = nullptr; std::string label;",
                 "if (n >= 55 && n <= 60) all.push_back(last = new Shield);"
                 "if (n == 80) delete last, all.pop_back(), label.resize(39);",
                 "struct Shield { int charge = 75; long id = 1; double x = 0, unused[3]{}; };",
                 ["string", "vector"])
    report = shop.try_patch(game, ", unused[3]{}", "")
    assert report["verdict"] == "equivalent", report


def test_a_base_that_is_reached_before_its_subclass_may_be_reordered(shop):
    game = world("std::vector<Unit*> units; std::vector<Boss*> bosses;",
                 "if (n == 70) bosses.push_back(new Boss), units.push_back(bosses.back());",
                 "struct Unit { long id = 3; long hp = 1; }; struct Boss : Unit { int rage = 2; };",
                 ["vector"])
    report = shop.try_patch(game, "long id = 3; long hp = 1;", "long hp = 1; long id = 3;")
    assert report["verdict"] == "equivalent", report
