"""No verdict rests on a name or a type that can only be guessed."""
import pytest

from workshop import Workshop, edited, engine, world


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    return Workshop(tmp_path_factory.mktemp("shop"))


@pytest.mark.parametrize("member, before", [("int spawned = 0;", ""), ("", "int spawned;")],
                         ids=["field", "global"])
def test_a_new_variable_does_not_get_the_value_of_a_removed_one(shop, member, before):
    game = world("int x = 0;" + member, "if (n == 35) spawned = n; ++x;", before)
    report = shop.try_patch(game, "int spawned", "int stun", "if (n == 35) spawned = n; ++x;",
                            "if (stun > 0) --stun; else ++x; if (n == 80) stun = 9;")
    assert "stun" in report["from_step_0"]
    assert (report["possible_difference"]["step"], report["first_difference"]["step"]) == (35, 81)


def test_a_new_enumerator_does_not_get_the_values_of_a_removed_one(shop):
    game = world("Mood mood = kCalm; int x = 0;", "if (n == 35) mood = kBored; ++x;",
                 "enum Mood { kCalm, kBored };")
    report = shop.try_patch(game, "if (n == 35) mood = kBored; ++x;", "x += mood != kStunned;",
                            "kBored", "kStunned")
    assert report["first_difference"]["step"] == 35


def test_an_enumerator_that_no_value_holds_may_be_renamed(shop):
    game = world("Mood mood = kCalm; int x = 0;", "if (n == 80) x = 5;",
                 "enum Mood { kCalm, kBored };")
    report = shop.try_patch(game, "kBored", "kIdle", "= 5", "= 7")
    assert (report["first_difference"]["step"], report["possible_difference"]) == (80, None)


def test_a_patch_that_only_renames_takes_the_world_over(shop):
    game = world("int spawned = 0;", "if (n == 35) spawned = n;")
    report = shop.try_patch(game, "spawned", "born")
    assert (report["verdict"], report["from_step_0"]) == ("identical", None)


LATE = 36_100  # Over 20 minutes.
MOVER = "struct Mover { int x, speed; };"
SWAP = "x, speed;", "speed, x;"
# Games that start to use some memory in step kStart, and patches that only reshape what it holds.
RESHAPED = {
    "column": (MOVER, "Mover typed{}; std::vector<std::byte> column;", """
        if (n == kStart) column.resize(64), ((Mover*)column.data())->speed = 4;
        if (Mover* mover = (Mover*)column.data()) total += mover->x += mover->speed / 2;"""),
    "ring": (MOVER, "Mover typed{}; alignas(8) unsigned char ring[64] = {};", """
        if (n == kStart) ((Mover*)ring)->speed = 4;
        total += ((Mover*)ring)->x += ((Mover*)ring)->speed / 2;"""),
    "header": (MOVER, "Mover* movers = nullptr;", """
        if (n == kStart) movers = (Mover*)calloc(10, 8) + 1, ((int*)movers)[-2] = 9;
        if (movers) total += ((int*)movers)[-2];"""),
    "trailing": (MOVER + "struct List { int length, room; Mover items[1]; };",
                 "List* list = nullptr;", """
        if (n == kStart) list = (List*)calloc(10, 8);
        Mover* volatile items = list ? list->items : nullptr;
        for (int i = 0; list && i < 9; ++i) {
          if (n == kStart) items[i].speed = 2;
          total += items[i].x += items[i].speed;
        }"""),
    "shared": (MOVER, "std::shared_ptr<Mover[]> movers;",
               "if (n == kStart) movers = std::make_shared<Mover[]>(20);"),
    "tagged": ("struct Entity { int kind, id; }; struct Mover { int kind, id, x, speed; };",
               "Entity* entity = nullptr;", """
        if (n == kStart) entity = (Entity*)new Mover{}, ((Mover*)entity)->speed = 4;
        if (Mover* mover = (Mover*)entity) total += mover->x += mover->speed / 2;"""),
    "derived": ("struct Entity { int kind, id; }; struct Mover : Entity { int x, speed; };",
                "Entity* entity = nullptr;", """
        if (n == kStart) entity = new Mover{}, ((Mover*)entity)->speed = 4;
        if (Mover* mover = (Mover*)entity) total += mover->x += mover->speed / 2;""")}


def reshaped(way, start):
    before, members, step = RESHAPED[way]
    return world(members + "long total = 0;", step,
                 f"constexpr uint64_t kStart = {start};" + before, ["memory", "vector"])


@pytest.mark.parametrize("way", RESHAPED)
def test_moving_fields_in_memory_of_a_guessed_type_is_no_difference(shop, way):
    report = shop.try_patch(reshaped(way, 35), *SWAP)
    if way in ("header", "shared"):  # Nothing uses those fields, so both have the same code.
        assert report["verdict"] == "identical", report
    else:
        assert report["verdict"] == "inconclusive" and report["first_step"] == 0, report


def test_nor_is_it_if_that_memory_is_first_used_late(shop):
    report = shop.try_patch(reshaped("column", 5000), *SWAP, steps=LATE)
    assert report["verdict"] == "inconclusive" and "step 5000: column" in report["reason"], report


def test_bytes_that_are_only_bytes_cost_a_late_mark_no_verdict(shop):
    game = world("Mover mover{0, 1}; std::vector<uint8_t> map = std::vector<uint8_t>(99, 1);",
                 f"if (n == {LATE - 20}) mover.x += 5;", MOVER, ["vector"])
    report = shop.try_patch(game, *SWAP, "{0, 1}", "{1, 0}", "+= 5", "+= 7", steps=LATE)
    assert report["first_difference"]["step"] == LATE - 20, report


@pytest.mark.parametrize("count", [24, 64])
def test_an_array_of_bytes_is_widened(shop, count):
    game = world(f"std::unique_ptr<Cell[]> heat{{new Cell[{count}]()}}; int total = 0;",
                 f"heat[n % {count}] += n == 80 ? 255 : 1; total += heat[n * 7 % {count}];",
                 "using Cell = uint8_t;", ["memory"])
    report = shop.try_patch(game, "uint8_t", "uint16_t")
    assert (report["first_difference"]["step"], report["first_step"]) == (80, 50), report


def test_a_header_of_an_arena_gives_no_type_to_what_the_arena_points_to(shop):
    game = world("Zone* zone = (Zone*)calloc(64, sizeof(Zone)); int score = 0;", """
        void** words = (void**)zone;
        if (n == 1) zone->rover = (Block*)&words[1], words[8] = new void*(&score);
        score += n == 80;""", """
        struct Block { int size, tag; };
        struct Zone { Block* rover; };""", ["cstdlib"])
    report = shop.try_patch(game, "int score", "long added = 0; int score", "n == 80", "n == 81")
    assert (report["method"], report["first_difference"]["step"]) == ("from_step_0", 80), report


def test_a_patch_that_saves_in_another_order_is_not_said_to_differ(shop):
    game = engine("", "if (n == 35) drops = {1, 2}; if (n > 35) drops[0] += drops[1];")
    report = shop.try_patch(
        game, "for (int drop : drops) tickrec_save(&drop, sizeof drop);",
        "for (size_t i = drops.size(); i-- > 0;) tickrec_save(&drops[i], 4);",
        "push_back(drop)", "insert(loaded->drops.begin(), drop)", options=["--tickrec-own-memory"])
    assert report["verdict"] == "inconclusive" and "saves it" in report["reason"], report


@pytest.mark.parametrize("compiler", ["g++", "clang++-19"])
def test_a_save_that_has_only_moved_is_not_doubted(shop, compiler):
    game = edited(engine("", "if (n == 35 || n == 80) drops.push_back(5);", "#include <cstdio>\n"),
                  "tickrec_save(&drop, sizeof drop);", """{
        switch (drop) {
          case 101: puts("a"); break;
          case 102: printf("%d", drop); break;
          case 103: putchar(1); break;
          case 104: delete new volatile int; break;
          case 105: throw 1;
        }
        tickrec_save(&drop, sizeof drop); }""")
    report = shop.try_patch(game, "push_back(5);",
                            'push_back(n == 80 ? 7 : 5); if (!n) puts("new");',
                            options=["--tickrec-own-memory", "-O2"], compiler=compiler)
    assert (report["verdict"], report["from_step_0"]) == ("differs", None), report


def test_a_patch_is_tried_with_its_own_heap(shop):
    game = world("""static uint64_t heap_bytes(std::string_view) { return 2 << 20; }
                    std::vector<std::vector<char>> levels;""",
                 "if (n == 35 || n == 80) levels.emplace_back(1500 << 10, 1);", "", ["vector"])
    small, large = shop.build_all(game, edited(game, "2 << 20", "8 << 20"))
    report = shop.json("rerun", shop.play(small, 100, lead=30, crashes=True), "--build", large,
                       "--from", 50, code=None)
    assert report["verdict"] == "differs" and report["method"] == "from_step_0", report
    report = shop.json("rerun", shop.play(large, 100, lead=50), "--build", small, "--from", 50,
                       code=None)
    assert report["verdict"] == "crashed" and report["method"] == "from_step_0", report


COUNTS = """state = state or {hp = 100, counts = {}, more = {}}
    local function count(table, name) table[name] = (table[name] or 0) + 1 end
    function on_step(n) if n % 40 == 35 then count(state.counts, "hits") end end"""


@pytest.mark.parametrize("call", ['count(state.counts, "streak")', 'count(state.more, "hits")'])
def test_a_lua_key_that_a_helper_sets_has_its_past_from_step_0(shop, call):
    game, patch = shop.build_scripts(COUNTS, edited(COUNTS, '"hits")', f'"hits"); {call}'))
    rerun = ["rerun", shop.play(game, 100, lead=50), "--build", patch]
    assert shop.json(*rerun, code=None)["first_difference"]["step"] == 75
    assert shop.json(*rerun, "--from", 0, code=None)["first_difference"]["step"] == 35


@pytest.mark.parametrize("steps", [3000, LATE])
def test_afresh_does_not_blame_a_patch_for_a_guessed_first_value(shop, steps):
    game = world("std::vector<Enemy> enemies;", """
        if (n == 50) enemies.emplace_back(100);
        if (n == 2500) enemies.emplace_back(500); /* clamp */""",
                 "struct Enemy { int hp; Enemy(int full) : hp(full) {} };", ["vector"])
    report = shop.try_patch(game, "int hp;", "int hp, most;", "hp(full)", "hp(full), most(full)",
                            "/* clamp */", "for (Enemy& e : enemies) e.hp = e.most;",
                            flags=["--afresh"], steps=steps)
    assert report["verdict"] == "equivalent", report


def test_afresh_does_not_blame_a_patch_for_a_flag_that_was_false_at_first(shop):
    game = world("std::vector<Enemy> enemies; int bosses = 0;", """
        if (n == 50 || n == 2500) enemies.emplace_back(n);
        if (n == 36090) for (Enemy& e : enemies) bosses += e.hp > 400;""",
                 "struct Enemy { int hp; Enemy(int full) : hp(full) {} };", ["vector"])
    report = shop.try_patch(game, "int hp;", "int hp; bool is_boss = hp > 400;", "e.hp > 400",
                            "e.is_boss", flags=["--afresh"], steps=LATE)
    assert report["verdict"] == "equivalent", report


def test_a_patch_with_new_state_gets_a_verdict_on_a_late_mark(shop):
    game = world("int hp = 0;", f"if (n == {LATE - 20}) hp += 5;")
    report = shop.try_patch(game, "int hp", "int hits = 0, hp", "hp += 5", "hp += ++hits",
                            steps=LATE)
    assert report["verdict"] == "differs"


ARMS = """struct Arm { int parts[8]; };
          alignas(256) const Arm kFirst[2]{{1}}; /*NEW*/ alignas(256) const int kLast{2};"""


@pytest.mark.parametrize("before, members, target, edits", [
    ("template <int kDamage> long fire(long hp) { return hp - kDamage; }",
     "long (*kept)(long) = nullptr;", "fire<3>", ("fire<3>", "fire<5>")),
    ("struct Node { Node* parent; };", "alignas(16) char arena[256] = {}; Node* kept = nullptr;",
     "(Node*)(arena + 32)", ("+ 32", "+ (64 | 1)")),
    ("", "const char* kept = nullptr;", r'"a\0hunt"', ("hunt", "hide")),
    (ARMS, "const Arm* kept = nullptr; const void* used[2] = {&kFirst, &kLast};",
     "kFirst + 2", ("kFirst + 2", "&kNew", "/*NEW*/", "const Arm kNew{7};"))],
    ids=["instance", "tag", "literal", "end"])
def test_another_target_is_not_equivalent_beside_a_new_field(shop, before, members, target, edits):
    game = world(members + "/* field */", f"if (n == 80) kept = {target};", before)
    report = shop.try_patch(game, "/* field */", "long added = 0;", *edits,
                            options=["-fno-toplevel-reorder"])
    assert report["verdict"] in ("differs", "inconclusive"), report


@pytest.mark.parametrize("compiler, level", [("g++", "-O0"), ("g++", "-O2"), ("clang++-19", "-O2")])
def test_a_literal_goes_on_after_a_zero_but_not_into_the_next(shop, compiler, level):
    game = world("const char* kept = nullptr; /* field */",
                 r'''if (n == 80) kept = "a\0hunt"; if (n == 999) puts("next");''',
                 headers=["cstdio"])
    original, *patches = shop.build_all(
        game, *(edited(game, "/* field */", "long added = 0;", word, "hide")
                for word in ("hunt", "next")), compiler=compiler, options=[level])
    file = shop.play(original, 100, lead=50)
    assert [shop.json("rerun", file, "--build", patch, code=None)["verdict"]
            for patch in patches] == ["inconclusive", "equivalent"]
