"""A patch that leaves values as they are, and changes how they are held, is not blamed for that."""
import pytest

from workshop import INPUT, Workshop, edited, world

COMPILERS = ["g++", "clang++-19"]
LATE = 36_100  # Past the 20 minutes that are played from step 0 unasked.


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    return Workshop(tmp_path_factory.mktemp("shop"))


def try_patch(shop, before, members, step, *edits, steps=100, **options):
    """Besides its `edits`, the patch changes the score 20 steps before the end."""
    game = world(members + " int score = 0;", f"{step} if (n == {steps - 20}) score += 5;", before,
                 ["cstdio", "functional", "memory", "span", "unordered_map", "vector"])
    return shop.try_patch(game, *edits, "score += 5", "score += 7", steps=steps, **options)


def outcome(report):
    """The verdict, its step, and whether the patch took the world over."""
    return (report["verdict"], (report["first_difference"] or {}).get("step"),
            report["from_step_0"] is None)


CELL = "struct Cell { int hits = 0; /* more */ };"
DESTRUCTOR = '~Cell() { if (hits < 0) puts("odd"); }'
COUNTER = """struct Counter {
    int count = 0;
    Counter() = default;
    int operator()() { return ++count; }
    /* more */ };"""
HASHER = "struct Hasher { size_t operator()(int key) const noexcept { return key * 31u; } };"
RENEW = "if (n % 50 == 10) delete[] cells, cells = new Cell[40]; if (cells) ++cells[3].hits;"

# The words that the reason must have, and then the arguments of try_patch.
CHANGED = {
    "member_to_owner": (
        "target is declared to lead to Body",
        "struct Body { float x = 0; }; struct Unit { int hp = 0; Body body; };",
        "Unit unit; Body* target = nullptr;",
        "if (n == 10) target = &unit.body; if (target) target->x += 1;",
        "Body* target", "Unit* target", "&unit.body", "&unit", "target->x", "target->body.x"),
    "class_to_second_base": (
        "target is declared to lead to Unit",
        "struct A { int a = 0; }; struct B { int b = 0; }; struct Unit : A, B {};",
        "Unit unit; Unit* target = nullptr;",
        "if (n == 10) target = &unit; if (target && n % 50 == 15) ++target->b;"
        "if (n % 50 == 16) unit.b = 0;",
        "Unit* target", "B* target"),
    "row_of_a_constant": (
        "target is declared to lead to Body",
        "struct Body { int x; }; struct Unit { int hp; Body body; };"
        "const Unit kUnits[] = {{1, {2}}, {3, {4}}, {5, {6}}};",
        "const Body* target = nullptr; int sum = 0;",
        "if (n == 10 || n == 11) target = &kUnits[n % 2].body; if (target) sum += target->x;",
        "Body* target", "Unit* target", "2].body", "2]", "target->x", "target->body.x"),
    "array_gains_a_destructor": (
        "Cell has a destructor in only one build", CELL, "Cell* cells = nullptr;", RENEW,
        "/* more */", DESTRUCTOR),
    "array_loses_its_destructor": (
        "Cell has a destructor in only one build", CELL.replace("/* more */", DESTRUCTOR),
        "Cell* cells = nullptr;", RENEW, DESTRUCTOR, ""),
    "owned_array_of_one": (
        "Cell has a destructor in only one build", CELL, "std::unique_ptr<Cell[]> cells;",
        "if (n % 50 == 10) cells.reset(new Cell[1]); if (cells) ++cells[0].hits;",
        "/* more */", DESTRUCTOR),
    "callable_gains_a_copy_constructor": (
        "how its callable is copied", COUNTER, "std::function<int()> next; int sum = 0;",
        "if (n == 10) next = Counter(); if (next) sum += next();",
        "/* more */", "Counter(const Counter& other) : count(other.count) {}"),
    "hasher_loses_its_noexcept": (
        "keeps a hash with each key", HASHER, "std::unordered_map<int, int, Hasher> hits;",
        "if (n >= 10) ++hits[n % 23];", " noexcept", ""),
}


@pytest.mark.parametrize("case", CHANGED)
def test_it_plays_from_step_0(shop, case):
    report = try_patch(shop, *CHANGED[case][1:])
    assert outcome(report) == ("differs", 80, False), report


@pytest.mark.parametrize("compiler", COMPILERS)
@pytest.mark.parametrize("case", CHANGED)
def test_a_late_mark_is_inconclusive_and_says_why(shop, case, compiler):
    reason, *game = CHANGED[case]
    report = try_patch(shop, *game, steps=LATE, compiler=compiler)
    assert report["verdict"] == "inconclusive" and reason in str(report), report


@pytest.mark.parametrize("case, old, new", [
    ("member_to_owner", "target->body.x += 1", "target->body.x += n == 70 ? 2 : 1"),
    ("row_of_a_constant", "if (target) sum", "if (n == 70) ++target; if (target) sum"),
    ("array_gains_a_destructor", "++cells[3].hits", "++cells[3].hits, cells[39].hits += n == 70"),
    ("array_loses_its_destructor", "++cells[3].hits", "++cells[3].hits, cells[39].hits += n == 70"),
])
def test_a_real_change_beside_it_is_seen(shop, case, old, new):
    report = try_patch(shop, *CHANGED[case][1:], old, new)
    assert outcome(report) == ("differs", 70, False), report


HARMLESS = {
    "renamed_struct": (
        "struct Body { float x = 0; };", "Body body; Body* target = &body;", "target->x += 1;",
        "Body", "Shape"),
    "class_to_first_base": (
        "struct A { int a = 0; }; struct Unit : A { int b = 0; };",
        "Unit unit; Unit* target = &unit;", "++target->a;", "Unit* target", "A* target"),
    "destructor_of_single_values": (
        CELL, "Cell* one = new Cell; std::vector<Cell> cells{40}; Cell* first = cells.data();",
        "if (n % 50 == 10) delete one, one = new Cell; ++one->hits; ++first->hits;",
        "/* more */", DESTRUCTOR),
}


@pytest.mark.parametrize("case", HARMLESS)
def test_what_keeps_its_place_is_still_handed_over(shop, case):
    report = try_patch(shop, *HARMLESS[case], steps=LATE)
    assert outcome(report) == ("differs", LATE - 20, True), report


@pytest.mark.parametrize("compiler", COMPILERS)
def test_a_small_callable_that_is_kept_on_the_heap_is_compared_there(shop, compiler):
    """Its copy constructor is all that puts it there."""
    game = world("std::function<int()> next = Counter();", "if (n == 80) next();",
                 COUNTER.replace("/* more */", "Counter(const Counter& c) : count(c.count) {}"),
                 ["functional"])
    report = shop.try_patch(game, "next();", "next(), next();", compiler=compiler)
    assert outcome(report) == ("differs", 80, True), report
    assert report["first_difference"]["fields"][0]["path"].endswith("count"), report


@pytest.mark.parametrize("steps", [100, LATE])
@pytest.mark.parametrize("otherwise", ["__builtin_trap();", "return;"], ids=["crash", "difference"])
def test_what_a_world_of_the_patchs_own_does_not_show_is_not_reported(shop, otherwise, steps):
    """No type shows this: the patch relies on room that its own earlier step has reserved."""
    report = try_patch(
        shop, "", "std::vector<int> hits;",
        "/* first */ if (n > 50 && n % 7 == 0) hits = {int(n)};", "/* first */",
        f"if (n == 5) hits.reserve(64); if (n > 5 && hits.capacity() < 64) {otherwise}",
        steps=steps)
    if steps == LATE:
        assert report["verdict"] == "inconclusive" and "needs a world of its own" in str(report)
    else:
        assert outcome(report) == ("differs", 80, False), report


TURRET = world("std::vector<int> shots; int dropped = 0;", """
    if (n % 50 == 0) shots.clear();
    dropped = shots.size() >= 40;
    if (!dropped) shots.push_back(int(n));
    /* more */""", headers=["cstdlib", "vector"])
# It changes nothing, but a vector that is handed over has room for 64.
BY_CAPACITY = ("dropped = shots.size() >= 40;",
               "if (n == 1) shots.reserve(40); dropped = shots.size() == shots.capacity();")


@pytest.mark.parametrize("steps, flags", [(LATE, []), (1000, ["--from", 950])])
@pytest.mark.parametrize("crashes", [False, True])
def test_nor_does_it_prove_the_patch(shop, steps, flags, crashes):
    crash = f"if (dropped && n > {steps - 20}) abort();"
    game = edited(TURRET, "/* more */", crash if crashes else "")
    original, patch = shop.build_all(game, edited(game, *BY_CAPACITY))
    file = shop.play(original, steps, lead=45, crashes=crashes)
    check = [] if crashes else shop.check("expect(w.dropped == 0)")
    proof = shop.prove(file, patch, *flags, *check)
    assert proof["verdict"] in ("inconclusive", "still_fails", "crashed"), proof


def test_nor_is_it_a_difference_in_a_batch(shop):
    original, patch = shop.build_all(TURRET, edited(TURRET, *BY_CAPACITY))
    file = shop.play(original, 1000, lead=45)
    case, = shop.json("batch", file, "--build", patch, code=None)["cases"]
    assert (case["outcome"], case["verdict"]) == ("passed", "identical")


@pytest.mark.xfail(strict=True, reason="journal/bugs/difference-that-the-hand-over-made.md")
def test_nor_is_what_a_late_marks_first_minute_does_not_need(shop):
    report = try_patch(
        shop, "", "std::vector<int> hits;",
        "/* first */ if (n > 6000 && n % 7 == 0) hits = {int(n)};", "/* first */",
        "if (n == 5000) hits.reserve(64); if (n > 5000 && hits.capacity() < 64) return;",
        steps=LATE)
    assert report["verdict"] == "inconclusive" or outcome(report)[1] == LATE - 20, report


GUNS = world("int damage = 1; bool is_shielded = false;", """
    for (const auto& action : actions) {
      if (tickrec::data_of(action) == "shield") is_shielded = true;
      if (tickrec::data_of(action) == "hit") damage = is_shielded ? 0 * pistol() : pistol();
    }""", """
    int pistol() {
      static std::vector<int> shots;
      static const std::map<int, int> table{{0, 10}, {1, 5}};
      static int* const count = new int();
      shots.push_back(++*count);
      return table.at(1);
    }""", ["map", "memory", "vector"])
OPEN = pytest.mark.xfail(strict=True, reason="journal/bugs/static-first-used-after-the-fix.md")
SHOTS = [(5, INPUT, 1, "hit"), (LATE - 30, INPUT, 1, "shield"), (LATE - 20, INPUT, 1, "hit")]


@pytest.mark.parametrize("shape", [
    (), ("static const", "static"), ("0 * pistol()", "0"),
    ("static const", "static", "table.at(1)", "table[1] + (g_is_late ? table[2] : 0)",
     "int pistol()", "bool g_is_late; int pistol()", "is_shielded = true",
     "g_is_late = is_shielded = true"),
    ("0 * pistol()", "0", "int pistol()", """struct Row {
        int id, damage; void (*fire)() = [] {}; std::shared_ptr<const int> range{new int()}; };
        struct Rows { std::map<int, Row> rows; };
        int pistol()""", "std::map<int, int> table{{0, 10}, {1, 5}}",
     "Rows table{{{0, {10}}, {1, Row{1, 5}}}}", "table.at(1)", "table.rows.at(1).damage"),
    pytest.param(("static const", "static", "0 * pistol()", "0"), marks=OPEN)],
    ids=["const", "variable", "unused_by_the_original", "written", "rich_rows", "both"])
def test_a_static_that_is_first_used_after_the_fix_is_the_patchs_too(shop, shape):
    game = edited(GUNS, *shape)
    fix = edited(game, "is_shielded ? 0", "is_shielded ? pistol() / 2 + 0")
    original, whole, spoilt = shop.build_all(game, fix, edited(fix, "{1, 5}", "{1, 0}"))
    file, check = shop.play(original, LATE, SHOTS, lead=50), shop.check("expect(w.damage > 0)")
    assert shop.prove(file, whole, *check)["verdict"] == "proved"
    proof = shop.prove(file, spoilt, *check)
    assert proof["verdict"] == "inconclusive" and "pistol::table" in proof["reason"], proof


@pytest.mark.parametrize("bug", ["0 * pistol()", "0"])
def test_a_changed_table_that_crashes_the_patch_is_not_missed(shop, bug):
    game = edited(GUNS, "0 * pistol()", bug)
    fix = edited(game, f"? {bug}", "? pistol()", "{1, 5}", "{2, 5}")
    original, patch = shop.build_all(game, fix)
    file = shop.play(original, LATE, SHOTS, lead=50)
    proof = shop.prove(file, patch, *shop.check("expect(w.damage > 0)"))
    assert proof["verdict"] == "inconclusive" and "a constant table" in proof["reason"], proof


def test_nor_is_one_that_is_not_const(shop):
    game = edited(GUNS, "const std::map", "std::map")
    original, patch = shop.build_all(game, edited(game, "0 * pistol", "pistol", "{1, 5}", "{2, 5}"))
    file = shop.play(original, LATE, SHOTS, lead=50)
    proof = shop.prove(file, patch, *shop.check("expect(w.damage > 0)"))
    assert proof["verdict"] == "inconclusive" and "pistol::table" in proof["reason"], proof


def beside(bystander):
    return edited(GUNS, "for (const auto& action", f"{bystander} for (const auto& action",
                  "bool is_shielded", "int seen = 0; bool is_shielded",
                  "#include <map>", "#include <cstdlib>\n#include <map>")


BYSTANDERS = ['static const bool is_loud = getenv("LOUD"); seen = is_loud;',
              "static std::map<int, int> kept; if (n == 1) kept[0] = 1; seen = kept.at(0);"]


@pytest.mark.parametrize("bystander", BYSTANDERS, ids=["reading", "state"])
def test_a_static_that_cannot_be_built_again_hides_no_other(shop, bystander):
    game = edited(beside(bystander), "const std::map", "std::map")
    fix = edited(game, "is_shielded ? 0", "is_shielded ? pistol() / 2 + 0")
    original, whole, spoilt = shop.build_all(game, fix, edited(fix, "{1, 5}", "{1, 0}"))
    file, check = shop.play(original, LATE, SHOTS, lead=50), shop.check("expect(w.damage > 0)")
    assert shop.prove(file, whole, *check)["verdict"] == "proved"
    proof = shop.prove(file, spoilt, *check)
    assert proof["verdict"] == "inconclusive" and "pistol::table" in proof["reason"], proof


@pytest.mark.parametrize("bystander, row", [("", "{2, 5}"), (BYSTANDERS[0], "{2, 5}"),
                                            (BYSTANDERS[0], "{1, 0}")],
                         ids=["crash", "crash_beside_another", "value_beside_another"])
def test_a_table_that_another_is_built_from_is_not_missed(shop, bystander, row):
    table = "static const std::map<int, int> table{{0, 10}, {1, 5}};"
    game = edited(beside(bystander), table, "static const std::vector table{0, base().at(1)};",
                  "int pistol()", f"const auto& base() {{ {table} return table; }} int pistol()")
    original, patch = shop.build_all(game, edited(
        game, "is_shielded ? 0", "is_shielded ? pistol() / 2 + 0", "{1, 5}", row))
    file = shop.play(original, LATE, SHOTS, lead=50)
    proof = shop.prove(file, patch, *shop.check("expect(w.damage > 0)"))
    assert proof["verdict"] == "inconclusive" and "static" in proof["reason"], proof


@pytest.mark.parametrize("bystander", BYSTANDERS, ids=["reading", "state"])
def test_nor_does_it_while_the_builds_agree(shop, bystander):
    game = beside(bystander)
    original, patch = shop.build_all(game, edited(game, "{1, 5}", "{1, 6}"))
    file = shop.play(original, LATE, [(5000, INPUT, 1, "hit"), SHOTS[-1]], lead=50)
    report = shop.json("rerun", file, "--build", patch, "--from", str(LATE - 50), code=None)
    assert report["verdict"] == "inconclusive" and "static" in report["reason"], report


@OPEN
@pytest.mark.parametrize("shape", [("{0, 10}", '{0, getenv("HARD") ? 20 : 10}'),
                                   ("static const", "static thread_local const"),
                                   ("const std::map<int, int> table{{0, 10}, {1, 5}};",
                                    "std::map<int, int> table; static bool is_filled;"
                                    "if (!is_filled) is_filled = true, table = {{1, 5}};")],
                         ids=["reading", "thread_local", "filled_once"])
def test_a_changed_static_that_is_not_built_again_is_not_missed(shop, shape):
    game = edited(beside(""), *shape)
    original, spoilt = shop.build_all(game, edited(
        game, "is_shielded ? 0", "is_shielded ? pistol() / 2 + 0", "{1, 5}", "{1, 0}"))
    file = shop.play(original, LATE, SHOTS, lead=50)
    assert shop.prove(file, spoilt, *shop.check("expect(w.damage > 0)"))["verdict"] != "proved"


@pytest.mark.parametrize("body, bug, fix", [
    ("if (shield) return 0; static std::vector<int> ammo; if (!shield) ammo = {5};"
     "return ammo.at(0);", "if (shield) return 0;", ""),
    ("if (shield) return 0; static std::map<int, int> ammo; if (!shield) ammo[0] = 5;"
     "return ammo.at(0);", "if (shield) return 0;", ""),
    pytest.param("static std::map<int, int> memo; const int key = 5;"
                 "return memo.try_emplace(key, key).first->second - 5 * shield;",
                 "key = 5", "key = 5 + 3 * shield", marks=OPEN),
    pytest.param("if (shield) return 0; static const std::vector ids{g_last++ ? throw 1 : 5};"
                 "return ids[0];", "if (shield) return 0;", "", marks=OPEN),
    pytest.param("static std::map<int, int> config; if (!shield) return config[0] = 5;"
                 "if (shield) return 0; static const std::vector rows{config[0] + 2};"
                 "return rows[0];", "if (shield) return 0;", "", marks=OPEN),
    pytest.param("static std::map<int, int> ammo; if (shield) ammo.clear(); else ammo[1] = 5;"
                 "return ammo[1];", "if (shield) ammo.clear(); else", "if (!shield)", marks=OPEN),
    pytest.param("if (shield) return 0; struct Log { int id, sizes[2]; };"
                 "static const Log log{++g_last, {4, 5}}; return log.sizes[0];",
                 "if (shield) return 0;", "", marks=OPEN),
    pytest.param("if (shield) return 0; static const std::vector ids{++g_last}; return ids[0];",
                 "if (shield) return 0;", "", marks=OPEN)],
    ids=["needed_state", "needed_entry", "cache", "built_only_once", "built_from_a_static",
         "reset_by_the_bug", "with_an_id", "built_from_state"])
def test_a_static_whose_initialiser_is_as_it_was_does_not_stop_a_proof(shop, body, bug, fix):
    game = edited(GUNS, "is_shielded ? 0 * pistol() : pistol()", "hit(is_shielded)",
                  "int pistol()", f"int g_last; int hit(bool shield) {{ {body} }} int pistol()")
    original, patch = shop.build_all(game, edited(game, bug, fix))
    file = shop.play(original, LATE, SHOTS, lead=50)
    assert shop.prove(file, patch, *shop.check("expect(w.damage > 0)"))["verdict"] == "proved"
