"""A patch that leaves values as they are, and changes how they are held, is not blamed for that."""
import pytest

from workshop import Workshop, edited, world

COMPILERS = ["g++", "clang++-19"]
LATE = 36_100  # Over 20 minutes.


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    return Workshop(tmp_path_factory.mktemp("shop"))


def try_patch(shop, before, members, step, *edits, steps=100, **options):
    """Besides its `edits`, the patch changes the score 20 steps before the end."""
    game = world(members + " int score = 0;", f"{step} if (n == {steps - 20}) score += 5;", before,
                 ["cstdio", "functional", "memory", "span", "unordered_map", "vector"])
    return shop.try_patch(game, *edits, "score += 5", "score += 7", steps=steps, **options)


def outcome(report):
    """The verdict, its step, and whether the patch was grafted."""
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

# The arguments of try_patch.
CHANGED = {
    "member_to_owner": (
        "struct Body { float x = 0; }; struct Unit { int hp = 0; Body body; };",
        "Unit unit; Body* target = nullptr;",
        "if (n == 10) target = &unit.body; if (target) target->x += 1;",
        "Body* target", "Unit* target", "&unit.body", "&unit", "target->x", "target->body.x"),
    "class_to_second_base": (
        "struct A { int a = 0; }; struct B { int b = 0; }; struct Unit : A, B {};",
        "Unit unit; Unit* target = nullptr;",
        "if (n == 10) target = &unit; if (target && n % 50 == 15) ++target->b;"
        "if (n % 50 == 16) unit.b = 0;",
        "Unit* target", "B* target"),
    "row_of_a_constant": (
        "struct Body { int x; }; struct Unit { int hp; Body body; };"
        "const Unit kUnits[] = {{1, {2}}, {3, {4}}, {5, {6}}};",
        "const Body* target = nullptr; int sum = 0;",
        "if (n == 10 || n == 11) target = &kUnits[n % 2].body; if (target) sum += target->x;",
        "Body* target", "Unit* target", "2].body", "2]", "target->x", "target->body.x"),
    "array_gains_a_destructor": (
        CELL, "Cell* cells = nullptr;", RENEW,
        "/* more */", DESTRUCTOR),
    "array_loses_its_destructor": (
        CELL.replace("/* more */", DESTRUCTOR),
        "Cell* cells = nullptr;", RENEW, DESTRUCTOR, ""),
    "owned_array_of_one": (
        CELL, "std::unique_ptr<Cell[]> cells;",
        "if (n % 50 == 10) cells.reset(new Cell[1]); if (cells) ++cells[0].hits;",
        "/* more */", DESTRUCTOR),
    "callable_gains_a_copy_constructor": (
        COUNTER, "std::function<int()> next; int sum = 0;",
        "if (n == 10) next = Counter(); if (next) sum += next();",
        "/* more */", "Counter(const Counter& other) : count(other.count) {}"),
    "hasher_loses_its_noexcept": (
        HASHER, "std::unordered_map<int, int, Hasher> hits;",
        "if (n >= 10) ++hits[n % 23];", " noexcept", ""),
}


@pytest.mark.parametrize("case", CHANGED)
def test_it_plays_from_step_0(shop, case):
    report = try_patch(shop, *CHANGED[case])
    assert outcome(report) == ("differs", 80, False), report


@pytest.mark.parametrize("compiler", COMPILERS)
@pytest.mark.parametrize("case", CHANGED)
def test_so_it_does_for_a_late_mark(shop, case, compiler):
    report = try_patch(shop, *CHANGED[case], steps=LATE, compiler=compiler)
    assert outcome(report) == ("differs", LATE - 20, False), report
    assert "layout" in [obstacle["kind"] for obstacle in report["obstacles"]], report


@pytest.mark.parametrize("case, old, new", [
    ("member_to_owner", "target->body.x += 1", "target->body.x += n == 70 ? 2 : 1"),
    ("row_of_a_constant", "if (target) sum", "if (n == 70) ++target; if (target) sum"),
    ("array_gains_a_destructor", "++cells[3].hits", "++cells[3].hits, cells[39].hits += n == 70"),
    ("array_loses_its_destructor", "++cells[3].hits", "++cells[3].hits, cells[39].hits += n == 70"),
])
def test_a_real_change_beside_it_is_seen(shop, case, old, new):
    report = try_patch(shop, *CHANGED[case], old, new)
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
def test_what_keeps_its_place_is_no_difference(shop, case):
    report = try_patch(shop, *HARMLESS[case], steps=LATE)
    assert outcome(report) == ("differs", LATE - 20, case != "class_to_first_base"), report


@pytest.mark.parametrize("compiler", COMPILERS)
def test_a_small_callable_that_is_kept_on_the_heap_is_compared_there(shop, compiler):
    """Its copy constructor is all that puts it there."""
    game = world("std::function<int()> next = Counter();", "if (n == 80) next();",
                 COUNTER.replace("/* more */", "Counter(const Counter& c) : count(c.count) {}"),
                 ["functional"])
    report = shop.try_patch(game, "next();", "next(), next();", compiler=compiler)
    assert outcome(report) == ("differs", 80, True), report
    assert report["first_difference"]["fields"][0]["path"].endswith("count"), report


@pytest.mark.parametrize("steps, early", [(100, 5), (LATE, 5), (LATE, 5000)])
@pytest.mark.parametrize("otherwise, verdict", [("__builtin_trap();", "crashed"),
                                                ("return;", "differs")])
def test_a_patch_that_needs_its_own_past_gets_it_from_step_0(shop, otherwise, verdict, steps,
                                                             early):
    """No type shows this: the patch relies on room that its own earlier step has reserved."""
    def rerun(*flags):
        return try_patch(
            shop, "", "std::vector<int> hits;",
            "/* first */ if (n > 50 && n % 7 == 0) hits = {int(n)};", "/* first */",
            f"if (n == {early}) hits.reserve(64);"
            f"if (n > {early} && hits.capacity() < 64) {otherwise}", steps=steps, flags=flags)
    report = rerun()
    assert (report["verdict"], report["question"]) == (
        "differs", "session" if verdict == "crashed" else "window")
    report = rerun("--from", steps - 50)
    assert (report["verdict"], report["question"], report["untried_steps"]) == (
        verdict, "window", [[1, steps - 50]])
    report = rerun("--from", 0)
    assert (report["first_byte_difference"], outcome(report)[1]) == (early, steps - 20), report


TURRET = world("std::vector<int> shots; int dropped = 0;", """
    if (n % 50 == 0) shots.clear();
    dropped = shots.size() >= 40;
    if (!dropped) shots.push_back(int(n));
    /* more */""", headers=["cstdlib", "vector"])
# It changes nothing, but the recorded vector has room for 64.
BY_CAPACITY = ("dropped = shots.size() >= 40;",
               "if (n == 1) shots.reserve(40); dropped = shots.size() == shots.capacity();")


@pytest.mark.parametrize("steps", [1000, LATE])
@pytest.mark.parametrize("crashes", [False, True])
def test_a_patch_that_passes_only_without_its_own_past_is_not_proved(shop, steps, crashes):
    crash = f"if (dropped && n > {steps - 20}) abort();"
    game = edited(TURRET, "/* more */", crash if crashes else "")
    original, patch = shop.build_all(game, edited(game, *BY_CAPACITY))
    file = shop.play(original, steps, lead=45, crashes=crashes)
    check = [] if crashes else shop.check("expect(w.dropped == 0)")
    proof = shop.prove(file, patch, *check)
    assert proof["verdict"] in ("inconclusive", "still_fails", "crashed"), proof


def test_nor_is_it_a_difference_in_a_batch_from_step_0(shop):
    original, patch = shop.build_all(TURRET, edited(TURRET, *BY_CAPACITY))
    file = shop.play(original, 1000, lead=45)
    case, = shop.json("batch", file, "--build", patch, "--from", 0, code=None)["cases"]
    assert (case["outcome"], case["verdict"]) == ("passed", "equivalent")
