"""A patch's change to any state is found, however that is laid out or reached."""
import pytest

from workshop import Workshop, engine, world

HEADERS = ["forward_list", "list", "map", "memory", "span", "string", "unordered_map", "vector",
           "xmmintrin.h"]


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    return Workshop(tmp_path_factory.mktemp("shop"))


def first_difference(report):
    assert report["verdict"] == "differs", report
    found = report["first_difference"]
    return found["step"], {field["path"]: (field["original"], field["patched"])
                           for field in found["fields"]}


def test_containers_of_aligned_and_packed_values_are_read_as_they_lie(shop):
    bodies = {"Simd": "struct Simd { __m128 place; int hp; };",
              "Aligned": "struct Aligned { alignas(32) char tag; int hp; };",
              "Packed": "struct [[gnu::packed]] Packed { int64_t id; int hp, mana; };",
              "Tight": "struct [[gnu::packed]] Tight { __m128 place; int hp, more[3]; };"}
    holders = {"tree": ("std::map<int, {}>", "[2]", "[0].second"),
               "table": ("std::unordered_map<int, {}>", "[2]", "[0].second"),
               "list": ("std::list<{}>", ".emplace_front()", "[0]"),
               "chain": ("std::forward_list<{}>", ".emplace_front()", "[0]")}
    pairs = [(body, f"{name}{body}", *holder)
             for body in bodies for name, holder in holders.items()]
    changes = "".join(f"{name}{add}.hp = kHp;" for _, name, _, add, _ in pairs)
    game = world("".join(f"{kind.format(body)} {name};" for body, name, kind, _, _ in pairs),
                 f"if (n == 80) {{ {changes} }}",
                 "constexpr int kHp = 5;" + "".join(bodies.values()), HEADERS)
    assert first_difference(shop.try_patch(game, "kHp = 5", "kHp = 7")) == (
        80, {f"{name}{path}.hp": ("5", "7") for _, name, _, _, path in pairs})


ENEMY = "struct Enemy { int hp = 100; };"


@pytest.mark.parametrize("members, step", [
    ("""struct { std::shared_ptr<Enemy> chosen; } debug;
        std::vector<std::shared_ptr<Enemy>> enemies{std::make_shared<Enemy>()};""",
     "debug.chosen = enemies[0]; if (n == 80) enemies[0]->hp -= 5;"),
    ("std::span<Enemy> debug; std::vector<Enemy> enemies{1};",
     "debug = enemies; if (n == 80) enemies[0].hp -= 5;"),
    ("std::vector<Enemy> debug{1}, enemies; int sum = 0;",
     "if (n == 60) debug.swap(enemies); if (n == 80) enemies[0].hp -= 5;")],
    ids=["shared", "viewed", "moved"])
def test_an_ignored_value_hides_only_what_it_alone_holds(shop, members, step):
    # The counters differ, so that the worlds are compared by value all along.
    game = world(members + "int frames = 0;", "frames += 1;" + step, ENEMY, HEADERS)
    report = shop.try_patch(game, "-= 5", "-= 7", "+= 1", "+= 2",
                            flags=["--ignore", "debug", "--ignore", "frames"])
    assert first_difference(report) == (80, {"enemies[0].hp": ("95", "93")})


@pytest.mark.parametrize("members, step", [
    ("Enemy* boss = new Enemy;",
     "if (n < 80) return; static const Enemy* const watched = boss; seen += watched->hp > 0;"
     "boss->hp -= 5;"),
    ("std::shared_ptr<Enemy> boss = std::make_shared<Enemy>();",
     "static const std::shared_ptr<const Enemy> watched = boss; if (n == 80) boss->hp -= 5;"),
    ("", """if (n < 60) return;
            static const struct { std::string name = "ogre"; mutable int hp = 100; } boss;
            seen += boss.hp > 0; if (n == 80) boss.hp -= 5;""")],
    ids=["pointer", "shared", "mutable"])
def test_a_functions_constant_hides_no_state(shop, members, step):
    game = world(members + "int seen = 0;", step, ENEMY, HEADERS)
    step, fields = first_difference(shop.try_patch(game, "-= 5", "-= 7"))
    assert step == 80 and set(fields.values()) == {("95", "93")}


def test_a_functions_constant_differs_when_it_is_built(shop):
    game = world("int hp = 100;", """
        if (n < 60) return;
        static const std::vector<int> damage{0, 5};
        hp -= damage[n == 80];""", "", HEADERS)
    assert first_difference(shop.try_patch(game, "0, 5", "0, 7")) == (
        60, {"World::step::damage[1]": ("5", "7")})


def test_a_short_array_behind_a_plain_pointer_is_compared_whole(shop):
    game = world("int* scores = new int[3]();", "if (n == 80) scores[2] = 5;")
    assert first_difference(shop.try_patch(game, "= 5", "= 7")) == (80, {"scores[2]": ("5", "7")})


def test_what_a_shortened_array_loses_is_a_difference(shop):
    game = world("int bag[8] = {};", """
        if (n > 4 && n != 80) return;
        for (int& slot : bag) if (slot == 0) { slot = n; break; }""")
    assert first_difference(shop.try_patch(game, "bag[8]", "bag[4]")) == (
        80, {"bag[4]": ("80", "no such element")})


def test_the_spare_elements_of_a_shortened_array_are_none(shop):
    game = world("std::array<int, 8> bag = {-1, -1, -1, -1, -1, -1, -1, -1};", "bag[n % 4] = n;",
                 "", ["array"])
    report = shop.try_patch(game, "int, 8> bag = {-1, -1, -1, -1, ", "int, 4> bag = {")
    assert report["verdict"] == "equivalent", report


@pytest.mark.parametrize("before, step", [
    ("int __hits;", "if (n == 80) __hits = 5;"),
    (ENEMY + "Enemy&& boss = Enemy{};", "if (n == 80) boss.hp = 5;")],
    ids=["reserved", "temporary"])
def test_a_global_is_compared_whatever_its_symbol_is_called(shop, before, step):
    report = shop.try_patch(world("int unused = 0;", step, before), "= 5", "= 7")
    assert (report["first_difference"] or {}).get("step") == 80 or "step 80" in report["reason"]


def test_an_integer_that_clang_keeps_as_a_flag_is_compared_by_its_value(shop):
    game = world("int place = 0;", "if (n == 80) speed = 5; if (n > 900) place += speed;",
                 "static int speed = -3;")
    report = shop.try_patch(game, "= 5", "= 7", compiler="clang++-19", options=["-O2"])
    assert first_difference(report) == (80, {"speed": ("5", "7")})


@pytest.mark.parametrize("note, keep", [
    ("std::string note = std::string(32, 0);", "memcpy(note.data(), &hp, 8);"),
    ("double note = 0;", "memcpy(&note, &hp, 8);")], ids=["string", "double"])
def test_data_that_looks_like_an_address_does_not_hide_a_block(shop, note, keep):
    game = world(note + "intptr_t offset = 0;", f"""
        if (n == 1) {{ int* hp = new int(100); offset = intptr_t(hp) - intptr_t(this); {keep} }}
        if (n == 80) *(int*)(intptr_t(this) + offset) -= 5;""", "", ["cstring", "string"])
    report = shop.try_patch(game, "-= 5", "-= 7")
    assert report["verdict"] == "inconclusive" and "step 80" in report["reason"], report


def test_a_longer_saved_state_is_noticed_though_a_type_changes(shop):
    game = engine("Scratch scratch;", "if (n == 80) drops.push_back(5);",
                  "struct Scratch { int a, b; };")
    report = shop.try_patch(game, "a, b", "b, a", "drops.push_back(5)", "drops = {5, 9}",
                            options=["--tickrec-own-memory"])
    assert report["verdict"] == "inconclusive" and "step 80" in report["reason"], report


@pytest.mark.parametrize("first, unit, verdict", [
    (1, "char", "equivalent"), (2, "char", "inconclusive"), (2, "int", "inconclusive")],
    ids=["same", "swapped", "scaled"])
def test_equal_offsets_from_other_places_lead_to_the_same_contents(shop, first, unit, verdict):
    game = world("Owner* owners[2] = {}; std::vector<char> scratch;", """
        if (n == 60) scratch.reserve(kGap);
        if (n != 80) return;
        owners[0] = make(kFirst);
        char* volatile gap = new char[kGap];
        owners[1] = make(3 - kFirst);
        delete[] gap;""", """
        constexpr int kFirst = 1, kGap = 1000;
        struct Owner { int offset, room[39]; };
        [[gnu::noinline]] Owner* make(int loot) {
          Owner* owner = new Owner{};
          int* hidden = new int[40]{loot};
          asm volatile("" : : "r"(hidden) : "memory");
          owner->offset = (UNIT*)hidden - (UNIT*)owner;
          return owner;
        }""".replace("UNIT", unit), ["vector"])
    report = shop.try_patch(game, "kFirst = 1, kGap = 1000", f"kFirst = {first}, kGap = 3000")
    assert report["verdict"] == verdict, report


def test_blocks_behind_offsets_that_swap_contents_are_noticed(shop):
    game = world("int unused = 0;", """
        handles[0] = kGap;
        if (n != 80) return;
        int* blocks[2];
        blocks[0] = new int[40]{kFirst};
        char* volatile gap = new char[kGap];
        blocks[1] = new int[40]{3 - kFirst};
        delete[] gap;
        for (int i : {0, 1}) store(i, ~uintptr_t(blocks[i]));""", """
        constexpr int kFirst = 1, kGap = 1000;
        uintptr_t handles[2];
        [[gnu::noinline]] void store(int i, uintptr_t handle) { handles[i] = handle; }""")
    report = shop.try_patch(game, "kFirst = 1, kGap = 1000", "kFirst = 2, kGap = 3000",
                            flags=["--ignore", "handles"])
    assert report["verdict"] == "inconclusive"
