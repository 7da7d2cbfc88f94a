"""A patch's change to any state is found, however that is laid out or reached."""
import pytest

from workshop import Workshop, world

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


def test_a_functions_constant_counts_only_by_its_effect(shop):
    game = world("int hp = 100;", """
        if (n < 60) return;
        static const std::vector<int> damage{0, 5};
        hp -= damage[n == 80];""", "", HEADERS)
    assert first_difference(shop.try_patch(game, "0, 5", "0, 7")) == (80, {"hp": ("95", "93")})
