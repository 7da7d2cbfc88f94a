"""What a check reads depends on the way to it, and not on what else it has read at that place."""
import pytest

from harness import CHECK_FAILED, COULD_NOT_RUN, OK
from workshop import Workshop, world

GAME = world("""
    union { Hit hit; Heal heal; } event{};
    Timed timed, *same = &timed;
    Head* head = &timed;
    std::vector<Enemy> enemies{2};
    std::vector<std::shared_ptr<Enemy>> bosses{std::make_shared<Enemy>(),
                                               std::make_shared<Enemy>()};
    std::vector<Enemy*> strays{new Enemy, new Enemy};
    Enemy *plain = &enemies[0], *stray = strays[0];
    std::shared_ptr<Enemy> shared = bosses[0];
    std::unique_ptr<Enemy> owned = std::make_unique<Enemy>();
    std::unique_ptr<int[]> cells{new int[4]{}};
    std::shared_ptr<Enemy> rules = std::make_shared<Enemy>(), remade = std::make_shared<Enemy>();
    std::shared_ptr<Enemy> before, held = std::make_shared<Enemy>(), after;
    Enemy* lone = new Enemy;
    int* gold = new int(5);
    int stats[2] = {100, 100}, &health = stats[0], *stat = stats;
    std::reference_wrapper<int> wrapped = stats[0];""", """
    head->type = event.heal.amount = n < 70 ? 5 : -5;
    for (int i = 0; i < 2 && n == 30; ++i) ++enemies[i].hp, ++strays[i]->hp, ++bosses[i]->hp;
    if (n == 30) before = after = held;
    if (n != 70) return;
    rules->hp = lone->hp = held->hp = *gold = 0;
    remade.reset(), remade = std::make_shared<Enemy>(), remade->hp = 50;
    plain = &enemies[1], stray = strays[1], shared = bosses[1], owned = std::make_unique<Enemy>();
    health -= 10, ++stat, cells[0] = 1;""", """
    struct Head { int type; };
    struct Hit : Head { int amount, source; };
    struct Heal : Head { int source, amount; };
    struct Timed : Head { int type = 1; };
    struct Enemy { int hp = 5; };""", ["functional", "memory", "vector"])


@pytest.fixture(scope="module", params=["g++", "clang++-19"])
def find(tmp_path_factory, request):
    shop = Workshop(tmp_path_factory.mktemp("shop"))
    file = shop.play(shop.build(GAME, compiler=request.param), 100)
    return lambda body, code: shop.json("find", file, "--from", 1, *shop.check(body), code=code)


@pytest.mark.parametrize("body", [
    "local seen = {[w.event.hit] = 1} expect(seen[w.event.heal] and w.event.heal.amount > 0)",
    "local timed = w.timed expect(w.head.type > 0 and timed.type == 1)"])
def test_a_place_is_read_as_the_type_that_the_check_names(find, body):
    assert find(body, CHECK_FAILED)["step"] == 70


@pytest.mark.parametrize("body", [
    "expect(rawequal(w.same, w.timed) and rawequal(w.head, w.timed) and not rawequal(w, w.timed))",
    "local t = {} rawset(t, w.same, 1) expect(t[w.timed] and rawget(t, w.head))",
    "local t = {[w.same] = 1} expect(next(t) == w.timed and next(t, w.timed) == nil)",
    "for key in pairs{[w.head] = 1, [w.timed] = 2} do expect(key == w.same and key.type == 1) end",
    "kept = kept or {} for key in pairs(kept) do kept[key] = nil end expect(not kept[w.plain]) "
    "kept[w.plain] = 1"])
def test_an_object_is_one_key_by_any_way(find, body):
    find(body, OK)


def test_a_key_of_two_types_is_read_as_neither(find):
    body = "for key in pairs{[w.event.hit] = 1, [w.event.heal] = 2} do expect(key.amount > 0) end"
    assert "two types" in find(body, COULD_NOT_RUN)["error"]


def test_a_pointer_keeps_its_path_though_its_target_is_read_too(find):
    assert find("""local target, first = w.plain, w.enemies[0]
        for _ in each(w.enemies) do end
        expect(tostring(target) == "&enemies[0]" and w.plain and tostring(first):find("hp"))""",
                CHECK_FAILED)["step"] == 70


SAME_TEXT = "local now = tostring(w.{}) if step.number > {} then expect(now == last) end last = now"


@pytest.mark.parametrize("name", ["plain", "shared", "stray"])
def test_a_pointers_text_changes_with_a_target_that_looks_alike(find, name):
    assert find(SAME_TEXT.format(name, 30), CHECK_FAILED)["step"] == 70


@pytest.mark.parametrize("name, step", [("plain", 70), ("shared", 30), ("stray", 30)])
def test_a_pointers_text_changes_with_the_contents_only_if_it_shows_them(find, name, step):
    assert find(SAME_TEXT.format(name, 1), CHECK_FAILED)["step"] == step


@pytest.mark.parametrize("name", ["rules", "lone", "gold", "remade", "held"])
def test_an_owners_text_changes_with_the_contents_and_not_with_other_owners(find, name):
    assert find(SAME_TEXT.format(name, 1), CHECK_FAILED)["step"] == 70


def test_an_owned_number_prints_as_itself(find):
    assert find('expect(tostring(w.gold) == "5")', CHECK_FAILED)["step"] == 70


def test_an_owned_arrays_text_changes_with_its_contents(find):
    body = "local now = tostring(w.cells) expect(now == (last or now)) last = now"
    assert find(body, CHECK_FAILED)["step"] == 70


UNCHANGED = "if last then expect(w.{0} == last) end last = w.{0}"


@pytest.mark.parametrize("path", ["health", "wrapped", "stat", "stats", "timed"])
def test_a_kept_value_is_not_equal_for_having_one_place(find, path):
    assert "is from step" in find(UNCHANGED.format(path), COULD_NOT_RUN)["error"]


@pytest.mark.parametrize("path", ["plain", "stray", "shared", "owned", "health[0]"])
def test_a_kept_pointer_or_number_shows_the_change(find, path):
    assert find(UNCHANGED.format(path), CHECK_FAILED)["step"] == 70


def test_reading_does_not_use_up_a_checks_memory(find):
    find("""for _ = 1, 5000 do local hp = w.enemies[1].hp end
            expect(collectgarbage("count") < 4096)""", OK)


def test_a_kept_key_is_not_missed_in_silence(find):
    body = "local t = {[w.plain] = 1} expect(not (last and t[last])) last = next(t)"
    assert "is from step" in find(body, COULD_NOT_RUN)["error"]


def test_a_pointer_to_a_structs_first_member_has_that_members_fields(tmp_path):
    shop = Workshop(tmp_path)
    source = world("Hero hero; long id = 2, more[5] = {1, 2, 3, 4, 5}; Hero* caster = &hero;", "",
                   "struct Hero { long id = 1, mana = 10, runes[3] = {}; };")
    file = shop.play(shop.build(source), 20)
    assert [shop.json("inspect", file, f"caster.{name}")["value"] for name in ("id", "mana")] == [
        1, 10]
    shop.tickrec("find", file, *shop.check("expect(w.caster.id == 1 and w.caster.mana == 10)"))
