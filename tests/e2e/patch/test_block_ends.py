"""What lies after a header is state, and what lies after an array's end is not its element."""
import pytest

from workshop import Workshop, world


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    return Workshop(tmp_path_factory.mktemp("shop"))


def outcome(report):
    return report["verdict"], (report["first_difference"] or {}).get("step")


def try_row(shop, header, more_bytes, store):
    game = world(f"Row* row = (Row*)calloc(1, sizeof(Row) + {more_bytes});",
                 f"char* volatile bytes = (char*)row; if (n == 80) {store} = 1;",
                 f"struct Row {{ {header} }};", ["cstdlib"])
    return shop.try_patch(game, f"{store} = 1", f"{store} = 2")


@pytest.mark.parametrize("more_bytes, index", [(48, 3), (48, 8), (48, 20), (0, 3)])
def test_the_bytes_after_a_header_that_ends_in_one_are_compared(shop, more_bytes, index):
    report = try_row(shop, "size_t length; char cells[1];", more_bytes, f"bytes[8 + {index}]")
    assert outcome(report) == ("differs", 80), report
    assert report["first_difference"]["fields"][0]["path"].startswith("row.cells"), report


def test_a_flexible_array_is_compared_in_its_headers_padding(shop):
    report = try_row(shop, "size_t length; char kind; char cells[];", 48, "bytes[11]")
    assert outcome(report) == ("differs", 80), report


@pytest.mark.parametrize("header, more_bytes, offset", [
    ("size_t length; int kind;", 48, 29), ("size_t length; int kind;", 160_000, 150_013),
    ("size_t length; short cells[1];", 0, 12)])
def test_what_may_be_padding_or_follow_a_header_settles_nothing(shop, header, more_bytes, offset):
    report = try_row(shop, header, more_bytes, f"bytes[{offset}]")
    assert report["verdict"] == "inconclusive", report
    assert "step 80" in report["reason"] and "padding" in report["reason"], report


SHOT = "struct Shot { long unused = 0; int damage = 1; short age = 2; double speed = 0.5; };"
ROUND = "Shot& shot = *next++; if (next == end) next = ring; ++fired;"
ENDS = {
    "member": ("", "Shot ring[5]; Shot* next = ring; Shot* end = ring + 5; int fired = 0;", ROUND),
    "last_member": ("", "int fired = 0; Shot* next = ring; Shot* end = ring + 5; Shot ring[5];",
                    ROUND),
    "global": ("Shot ring[5]; long fired = 0; double heat = 1.5;",
               "Shot* next = ring; Shot* end = ring + 5;", ROUND + "heat += 1;"),
    "deque": ("", "std::deque<Shot> all{400}; std::deque<Shot>::iterator next = all.begin();",
              "Shot& shot = *next++;"),
}


def shooter(case):
    before, members, step = ENDS[case]
    return world(members, step + "shot.damage += n == 80 ? 2 : 1;", SHOT + before, ["deque"])


@pytest.mark.parametrize("flags", [[], ["--from", "0"]], ids=["default", "from_0"])
@pytest.mark.parametrize("old, new", [
    ("long unused = 0;", ""),
    ("long unused = 0; int damage = 1; short age = 2;",
     "short age = 2; int damage = 1; long unused = 0;")],
    ids=["removed", "reordered"])
@pytest.mark.parametrize("case", ENDS)
def test_an_end_is_not_followed(shop, case, old, new, flags):
    report = shop.try_patch(shooter(case), old, new, "80 ? 2", "80 ? 3", flags=flags)
    assert outcome(report) == ("differs", 80), report


@pytest.mark.parametrize("case, change", [("member", "--end"), ("global", "--end"),
                                          ("deque", "++next")])
def test_a_moved_end_or_iterator_differs(shop, case, change):
    report = shop.try_patch(shooter(case), "shot.damage +=",
                            f"if (n == 70) {change}; shot.damage +=")
    assert outcome(report) == ("differs", 70), report


def test_an_end_moves_with_its_array(shop):
    report = shop.try_patch(shooter("member"), "Shot ring[5]; Shot* next = ring;",
                            "Shot* next = ring; Shot ring[5];", "80 ? 2", "80 ? 3")
    assert outcome(report) == ("differs", 80), report


def test_a_cursor_in_a_constant_table_is_not_a_text(shop):
    game = world("const char* next = kScript; int opened = 0;",
                 "opened += *next++; if (n == 80) next += 0;",
                 "extern const char kScript[300]; const char kScript[300] = {1};")
    assert outcome(shop.try_patch(game, "next += 0", "next += 1")) == ("differs", 80)


LATE = 36_100  # Over 20 minutes.


@pytest.mark.parametrize("second, target", [
    ("char title[16] = {};", "title"),
    ("std::variant<int, long> title;", "(char*)&title"),
    ("long title = 0;", "(char*)&title")], ids=["text", "variant", "number"])
def test_a_pointer_to_the_next_member_is_not_taken_for_an_end(shop, second, target):
    first = "alignas(8) char name[16] = {};"
    game = world(f"{first} {second} long spare[4] = {{}}; char* shown = nullptr; int score = 0;",
                 f"if (n == 5000) shown = {target}; if (n == {LATE - 30}) *shown = 1;"
                 f"if (n == {LATE - 20}) score = 5;", headers=["variant"])
    report = shop.try_patch(game, f"{first} {second}", f"{second} {first}", "score = 5",
                            "score = 7", steps=LATE)
    assert outcome(report) == ("differs", LATE - 20), report


def test_another_object_after_an_array_is_not_the_same_end(shop):
    game = world("Shot ring[4]; Shot boss; Shot pet; Shot* aim = nullptr;",
                 "++boss.damage; if (n == 80) aim = &boss;", SHOT)
    report = shop.try_patch(game, "Shot boss; Shot pet;", "Shot pet; Shot boss;", "&boss", "&pet")
    assert report["verdict"] in ("differs", "inconclusive"), report


def test_an_array_of_structs_that_end_in_one_byte_is_no_header(shop):
    game = world("Cell* cells = new Cell[8]; int score = 0;", "++cells[3].hp; score += n == 80;",
                 "struct Cell { short hp = 1; short armour = 2; uint8_t flags[1] = {3}; };")
    report = shop.try_patch(game, "short hp = 1; short armour = 2;",
                            "short armour = 2; short hp = 1;", "n == 80", "n == 81")
    assert outcome(report) == ("differs", 80), report


def test_one_text_in_two_constants_settles_nothing(shop):
    game = world("const char* mood = nullptr; const char* all[2] = {kIdle, kNames[0]};",
                 "if (n == 80) mood = kNames[0];",
                 'const char kIdle[] = "idle", kNames[2][8] = {"idle", "busy"};')
    report = shop.try_patch(game, "mood = kNames[0]", "mood = kIdle")
    assert (report["doubt"], report["first_byte_difference"]) == ("unexplained_bytes", 80)


@pytest.mark.parametrize("table, first, second", [
    ("const char kEasy[] = {0, 0, 1, 1}, kHard[] = {0, 0, 9, 9};", "kEasy", "kHard"),
    ("const char kWaves[2][4] = {{0, 0, 1, 1}, {0, 0, 9, 9}};", "kWaves[0]", "kWaves[1]"),
    ("struct Level { int id; char waves[4]; }; const Level kAll[] = {{1, {0, 1}}, {2, {}}};",
     "kAll[0].waves", "kAll[1].waves")], ids=["tables", "rows", "members"])
def test_another_row_of_characters_differs_though_it_starts_alike(shop, table, first, second):
    game = world(f"const char* wave = nullptr; const char* all[2] = {{{first}, {second}}};",
                 f"if (n == 80) wave = {first};", table)
    assert outcome(shop.try_patch(game, f"wave = {first}", f"wave = {second}")) == ("differs", 80)


@pytest.mark.parametrize("table, first, second", [
    ("const char kEasy[] = {0, 0, 1, 1}, kHard[] = {0, 0, 9, 9};", "kEasy", "kHard"),
    ("const char kWaves[2][4] = {{1, 1, 0, 0}, {1, 1, 0, 9}};", "kWaves[0]", "kWaves[1]")],
    ids=["gone", "tail"])
def test_nor_is_it_the_same_if_the_first_is_gone_or_shorter(shop, table, first, second):
    game = world("const char* wave = nullptr;", f"if (n == 80) wave = {first};", table)
    report = shop.try_patch(game, f"wave = {first}", f"wave = {second}")
    assert report["verdict"] in ("differs", "inconclusive"), report


def test_a_pointer_to_a_base_in_a_variant_is_not_an_end(shop):
    ring, slot = "Shot ring[4];", "std::variant<Big, int> slot;"
    game = world(f"{ring} {slot} Shot* aim = &std::get<0>(slot); int score = 0;",
                 "score += n == 80;", SHOT + "struct Big : Shot { int more = 0; };", ["variant"])
    report = shop.try_patch(game, f"{ring} {slot}", f"{slot} {ring}", "n == 80", "n == 81")
    assert outcome(report) == ("differs", 80), report


def test_one_text_in_a_renamed_pack_settles_nothing(shop):
    game = world("const char* mood = nullptr;", "if (n == 80) mood = kMoods;",
                 r'const char kMoods[] = "idle\0walk";')
    assert shop.try_patch(game, "kMoods", "kAll", "walk", r"walk\0run")["verdict"] == "inconclusive"


def try_end(shop, following, steps):
    game = world(f"Shot ring[4]; {following} long kills[4] = {{}}; long spare[4] = {{}};"
                 "Shot* end = nullptr; int count = 0, score = 0;",
                 f"if (n == {min(steps - 40, 5000)}) end = ring + 4;"
                 f"if (n == {steps - 30}) count = end - ring; if (n == {steps - 20}) score = 5;",
                 SHOT, ["variant"])
    kills = "long kills[4] = {};"
    return outcome(shop.try_patch(game, f"{following} {kills}", f"{kills} {following}",
                                  "score = 5", "score = 7", steps=steps))


@pytest.mark.parametrize("steps", [100, LATE])
@pytest.mark.parametrize("following", ['char name[16] = "Ann";', "uint8_t flags[16] = {};",
                                       "std::variant<int, Shot> held;"])
def test_an_end_before_raw_memory_is_not_taken_for_that(shop, following, steps):
    assert try_end(shop, following, steps) in (("inconclusive", None), ("differs", steps - 20))


@pytest.mark.parametrize("steps", [100, LATE])
def test_an_end_before_a_variant_of_numbers_is_an_end(shop, steps):
    assert try_end(shop, "std::variant<int, float> cost;", steps) == ("differs", steps - 20)


@pytest.mark.parametrize("following", ["Shot boss;", "std::variant<Shot, int> held;"])
def test_an_end_before_a_value_of_its_type_is_not_taken_for_that(shop, following):
    assert try_end(shop, following, LATE) in (("inconclusive", None), ("differs", LATE - 20))


def test_a_pointer_to_what_a_variant_holds_is_no_end(shop):
    ring, slot = "Shot ring[4];", "std::variant<int, Shot> slot;"
    game = world(f"{ring} {slot} Shot* aim = nullptr; int score = 0;",
                 "if (n == 5000) aim = &slot.emplace<Shot>(); if (aim) ++aim->damage;"
                 f"if (n == {LATE - 20}) score = 5;", SHOT, ["variant"])
    report = shop.try_patch(game, f"{ring} {slot}", f"{slot} {ring}", "score = 5", "score = 7",
                            steps=LATE)
    assert outcome(report) == ("differs", LATE - 20), report


def test_the_fields_of_a_header_that_ends_in_one_byte_may_change_places(shop):
    game = world("Row* row = (Row*)calloc(1, sizeof(Row) + 60); int score = 0;",
                 "if (n < 60) row->kind = 2, ((volatile char*)row)[8 + n] = n; score += n == 80;",
                 "struct Row { int length; int kind; char cells[1]; };", ["cstdlib"])
    report = shop.try_patch(game, "int length; int kind;", "int kind; int length;",
                            "n == 80", "n == 81")
    assert outcome(report) == ("differs", 80), report


ARMS = "struct Arm { int damage, range, ammo, reload, weight, cost, noise, spread; };"
IN_ORDER = ["-fno-toplevel-reorder"]


def try_arms(shop, constants, first, second, beside="long unused[2] = {};",
             new="const Arm kNew{7};"):
    """The patch declares kNew at NEW, and picks `second` in place of `first`."""
    game = world(f"const Arm* arm = nullptr; {beside} const void* used[2] = {{&kFirst, &kLast}};",
                 f"if (n == 80) arm = {first};", ARMS + constants)
    return shop.try_patch(game, f"arm = {first}", f"arm = {second}",
                          "/*NEW*/", new, options=IN_ORDER)


@pytest.mark.parametrize("constants, first", [
    ("const Arm kFirst{1}; /*NEW*/ const Arm kLast{2};", "&kLast"),
    ("const Arm kFirst[2]{{1}}; /*NEW*/ const Arm kLast{2};", "&kLast"),
    ("const Arm kFirst[2]{{1}}; /*NEW*/ const long kLast[4]{2};", "kFirst + 2"),
    ("alignas(256) const Arm kFirst[2]{{1}}; /*NEW*/ alignas(256) const int kLast{2};",
     "kFirst + 2")],
    ids=["neighbour", "after_a_table", "end", "end_before_padding"])
def test_a_new_constant_is_not_taken_for_the_end_of_the_last(shop, constants, first):
    report = try_arms(shop, constants, first, "&kNew")
    assert outcome(report) == ("differs", 80), report
    assert report["first_difference"]["fields"][0]["patched"] == "&kNew", report


def test_nor_is_it_beside_a_pointer_to_the_last_table(shop):
    report = try_arms(shop, "const Arm kFirst[2]{{1}}; /*NEW*/ const Arm kLast{2};", "&kLast",
                      "&kNew", beside="const Arm* spare = kFirst;")
    assert report["verdict"] in ("differs", "inconclusive"), report


def test_the_end_of_a_constant_table_is_the_same_whatever_other_type_follows(shop):
    game = world("const Arm* end = nullptr; const void* used = &kLast;",
                 "if (n == 80) end = kFirst + 2;",
                 ARMS + "const Arm kFirst[2]{{1}}; const long kLast[4]{2};")
    report = shop.try_patch(game, "const long", "const float kNew[8]{3}; const long",
                            "if (n == 80)", "if (n == 999) used = kNew; if (n == 80)",
                            options=IN_ORDER)
    assert report["verdict"] == "identical", report


def test_a_new_global_is_not_taken_for_the_end_of_the_last(shop):
    report = try_arms(shop, "Arm kFirst{1}; /*NEW*/ Arm kLast{2};", "&kLast", "&kNew",
                      new="Arm kNew{7};")
    assert report["verdict"] == "inconclusive" and "step 80" in report["reason"], report


@pytest.mark.parametrize("order", ["red{1}, blue{2}", "blue{2}, red{1}"])
def test_a_global_that_takes_the_place_of_a_dropped_one_is_not_that(shop, order):
    game = world("Arm* arm = nullptr; Arm* used = &red;", "if (n == 80) arm = &blue;",
                 ARMS + f"static Arm {order};")
    report = shop.try_patch(game, "&blue", "&red")
    assert report["verdict"] in ("differs", "inconclusive"), report


def test_a_pointer_to_another_instance_of_a_template_is_not_the_same(shop):
    game = world("long (*shoot)(long) = nullptr;", "if (n == 80) shoot = fire<3>;",
                 "template <int kDamage> long fire(long hp) { return hp - kDamage; }")
    assert shop.try_patch(game, "fire<3>", "fire<5>")["verdict"] in ("differs", "inconclusive")


def test_a_cursor_that_has_run_to_its_tables_end_is_not_in_doubt(shop):
    game = world("const Arm* next = kFirst; long unused[2] = {}; const Arm* used = &kLast;",
                 "if (n == 70 || n == 80) ++next;",
                 ARMS + "const Arm kFirst[2]{{1}}; /*NEW*/ const Arm kLast{2};")
    report = shop.try_patch(game, "/*NEW*/", "const Arm kNew{7};",
                            "++next;", "++next; if (n == 999) used = &kNew;", options=IN_ORDER)
    assert report["verdict"] == "identical", report


def test_nor_does_it_differ_if_it_got_there_before_the_window(shop):
    game = world("const Arm* next = kFirst; int dealt = 0; const Arm* used = &kLast;",
                 "if (n % 10 == 0 && next != kFirst + 2) dealt += next++->damage;",
                 ARMS + "const Arm kFirst[2]{{1}}; /*NEW*/ const Arm kLast{2};")
    report = shop.try_patch(game, "/*NEW*/", "const Arm kNew{7};", "if (n % 10",
                            "if (n == 999) used = &kNew; if (n % 10", options=IN_ORDER)
    assert report["verdict"] == "identical", report
