"""Another layout does not make a crash go away, even one that depends on dead values."""
import pytest

from workshop import INPUT, Workshop, edited, world

ENEMY = "struct Enemy { int hp = 5, id = 2; };"
ENEMIES = "std::vector<Enemy> enemies = std::vector<Enemy>(100); int sum = 0;"
LATE = 37_000  # Over 20 minutes.
SWAP = ("hp = 5, id = 2", "id = 2, hp = 5")


@pytest.fixture
def shop(tmp_path):
    return Workshop(tmp_path)


def heap_of(size):
    return f"static uint64_t heap_bytes(std::string_view) {{ return {size}; }}"


def late_proof(shop, game, edits, actions, *flags):
    original, patch = shop.build_all(game, edited(game, *edits))
    return shop.prove(shop.play(original, 99_000, actions, crashes=True), patch, *flags)


@pytest.mark.parametrize("heap, edits", [(heap_of(1 << 16), ()), ("", SWAP)], ids=["same", "swap"])
def test_another_build_does_not_fix_a_bad_index(shop, heap, edits):
    game = world(ENEMIES + heap, "for (auto& a : actions) sum += enemies[0xffff * a.client].hp;",
                 ENEMY, ["vector"])
    proof = late_proof(shop, game, edits, [(LATE, INPUT, 1, "hit")])
    assert proof["verdict"] == "crashed", proof


def test_another_build_does_not_fix_a_leak(shop):
    game = world(ENEMIES + "std::list<long> log;" + heap_of(1 << 20),
                 "if (n % 2) log.push_back(n);", ENEMY, ["list", "vector"])
    proof = late_proof(shop, game, SWAP, [])
    assert proof["verdict"] == "crashed", proof


@pytest.mark.parametrize("edits, verdict", [
    (SWAP, "crashed"), (("5, id = 2", "5; long id = 2"), "crashed"),
    ((*SWAP, "enemies[99]", "enemies[98]"), "proved")], ids=["swap", "widen", "fix"])
def test_a_stale_index_finds_what_it_found_before(shop, edits, verdict):
    game = world(ENEMIES, """
        if (n == 100) enemies.back().hp = 1, enemies.pop_back();
        if (!actions.empty()) sum = 100 / (enemies[99].hp - 1);""", ENEMY, ["vector"])
    proof = late_proof(shop, game, edits, [(LATE, INPUT, 1, "hit")])
    assert proof["verdict"] == verdict, proof.get("reason")


# Members, how the last value dies with 1 hp, and how it is read afterwards.
GRAVES = {
    "vector": ("std::vector<Enemy> all{100};", "all.back().hp = 1, all.pop_back()", "all[99]"),
    "emptied": ("std::vector<Enemy> all;", "all.resize(9), all[8].hp = 1, all.clear()", "all[8]"),
    "deque": ("std::deque<Enemy> all{100};", "all.back().hp = 1, all.pop_back()", "all[99]"),
    "queue": ("std::deque<Enemy> all{100};", "all.front().hp = 1, all.pop_front()", "all[-1]"),
    "pointer": ("std::deque<Enemy> all{100}; Enemy* last = &all.back();",
                "last->hp = 1, all.pop_back()", "(*last)"),
    "optional": ("std::optional<Enemy> boss = Enemy();", "boss->hp = 1, boss.reset()", "(*boss)"),
    "global": ("inline static std::optional<Enemy> boss = Enemy();",
               "boss->hp = 1, boss.reset()", "(*boss)"),
    "variant": ("std::variant<char, Enemy> boss = Enemy();", "std::get<1>(boss).hp = 1, boss = 'x'",
                "(*(Enemy*)&boss)"),
    "pool": ("alignas(Enemy) char slots[4 * sizeof(Enemy)]; Enemy* all = new (slots) Enemy[4];",
             "all[3].hp = 1, *(void**)&all[3] = slots", "all[3]")}
NAMED = "struct Enemy { long kind = 7; int hp = 5, id = 2; std::string name = \"orc\"; };"
ADD_TEXT = ("int hp = 5", "std::string title; int hp = 5")


def graveyard(grave, use, enemy=NAMED):
    members, death, dead = GRAVES[grave]
    return world(members + "int sum = 0;", f"if (n == 10) {death}; {use.replace('DEAD', dead)}",
                 enemy, ["deque", "optional", "string", "variant", "vector"])


@pytest.mark.parametrize("grave, edits, verdict", [
    *[(grave, SWAP, "crashed") for grave in ("deque", "queue", "pointer", "optional", "global")],
    *[(grave, (*SWAP, "hp - 1", "hp + 1"), "proved") for grave in ("deque", "optional")],
    *[(grave, ADD_TEXT, "crashed") for grave in ("vector", "emptied", "optional", "pool")],
    ("deque", ADD_TEXT, "crashed"), ("variant", SWAP, "crashed")])
def test_a_dead_value_still_crashes_a_patch_that_only_changes_its_type(shop, grave, edits, verdict):
    game = graveyard(grave, "if (!actions.empty()) sum = 100 / (DEAD.hp - 1);")
    proof = late_proof(shop, game, edits, [(LATE, INPUT, 1, "hit")], "--afresh")
    assert proof["verdict"] == verdict, proof.get("reason")


@pytest.mark.parametrize("read", ["DEAD.hp", "Enemy(DEAD).name[0]"], ids=["number", "text"])
@pytest.mark.parametrize("grave, edits", [
    ("vector", ADD_TEXT), ("emptied", ADD_TEXT), ("optional", ADD_TEXT),
    ("deque", ('int hp = 5, id = 2; std::string name = "orc";',
               'std::string name = "orc"; int hp = 5, id = 2;'))])
def test_a_dead_value_reads_the_same_if_only_its_type_changes(shop, grave, edits, read):
    game = graveyard(grave, f"if (n == {LATE - 9}) sum = {read};")
    report = shop.try_patch(game, *edits, flags=["--afresh"], steps=LATE)
    assert report["verdict"] == "equivalent", report.get("reason")


@pytest.mark.parametrize("field, guard, verdict", [
    ("bool is_alive = true;", "all[8].is_alive", "crashed"),
    ("float weight = 80;", "all[8].weight > 50", "crashed"),
    ("short target = -1;", "all[8].target < 0", "crashed"),
    ("int team = 7;", "all[8].team == 7", "crashed"),
    ("bool is_alive = true;", "all.size() > 8", "proved")],
    ids=["flag", "float", "negative", "equal", "fix"])
def test_a_new_field_of_a_dead_value_fixes_no_crash_by_being_zero(shop, field, guard, verdict):
    game = graveyard("emptied", "if (!actions.empty()) sum = 100 / (DEAD.hp - 1);")
    edits = ("int hp", f"{field} int hp", "!actions.empty()", f"!actions.empty() && {guard}")
    proof = late_proof(shop, game, edits, [(LATE, INPUT, 1, "hit")])
    assert proof["verdict"] == verdict, proof.get("reason")
