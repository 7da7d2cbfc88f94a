"""Values that mean the same in both builds are never said to differ."""
import pytest

from workshop import Workshop, edited, world


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    return Workshop(tmp_path_factory.mktemp("shop"))


def assert_doubts(report, words):
    assert report["verdict"] == "inconclusive" and words in report["reason"], report


def test_an_enumerator_is_not_known_by_the_marker_of_its_range(shop):
    game = world("Kind kind = kPlayer;",
                 "if (n == 35 || n == 80) kind = kImp; if (n == 60) kind = kDemon;",
                 "enum Kind { kPlayer, kFirstMonster, kImp = kFirstMonster, kDemon };")
    added = "kImp = kFirstMonster", "kBat = kFirstMonster, kImp"
    assert shop.try_patch(game, *added)["verdict"] == "equivalent"
    report = shop.try_patch(game, *added, "kind = kImp", "kind = n == 80 ? kBat : kImp")
    assert report["first_difference"]["step"] == 80


@pytest.mark.parametrize("string, prefix", [("wstring", "L"), ("u16string", "u")])
def test_a_wide_string_goes_by_its_text(shop, string, prefix):
    game = world(f"std::{string} motto;", f"""
        if (n == 70) motto = {prefix}"the first to the flag", motto += {prefix}"!";
        if (n == 80) motto = {prefix}"été";""", "", ["string"])
    report = shop.try_patch(game, f'", motto += {prefix}"!', "!", "été", "hiver")
    assert report["first_difference"]["step"] == 80
    assert report["first_difference"]["fields"] == [
        {"path": "motto", "original": '"été"', "patched": '"hiver"'}]


def test_what_follows_a_text_in_its_block_settles_nothing(shop):
    game = world("char* volatile status = new char[32]();",
                 'if (n == 80) strcpy(status, "loading level one"), strcpy(status, "ready");',
                 "", ["cstring"])
    assert_doubts(shop.try_patch(game, "one", "two"), "status[14]")


def test_a_duration_in_another_unit_settles_nothing(shop):
    game = world("std::chrono::seconds played{0};",
                 "if (n % 35 == 0) played += std::chrono::seconds(1);", "", ["chrono"])
    assert_doubts(shop.try_patch(game, "seconds played", "milliseconds played"), "ratio<1, 1000>")


MOVERS = world("std::vector<Mover> movers;", "if (n == 35) movers.emplace_back();",
               "struct Mover { int x = 0, hp = 100; };", ["vector"])
SWAP = "x = 0, hp = 100", "hp = 100, x = 0"


def test_a_build_that_asks_for_split_debug_information_keeps_its_types(shop):
    assert shop.try_patch(MOVERS, *SWAP, options=["-gsplit-dwarf"])["verdict"] == "equivalent"


def test_without_debug_information_bytes_settle_nothing(shop):
    report = shop.try_patch(MOVERS, *SWAP, options=["-Wl,--strip-debug"])
    assert_doubts(report, "no debug information")


def rerun_script(shop, script, line):
    game, patch = shop.build_scripts(script, edited(script, "on_step(n)", f"on_step(n) {line}"))
    return shop.json("rerun", shop.play(game, 100, lead=50), "--build", patch, code=None)


def test_what_luas_own_library_notes_is_no_state(shop):
    report = rerun_script(shop, "function on_step(n) end",
                          'if n == 80 then string.rep("=", 2000) end')
    assert report["verdict"] == "equivalent", report


def test_what_a_weak_table_loses_settles_nothing(shop):
    script = """cache = cache or setmetatable({}, {__mode = "v"})
                function on_step(n) if n == 79 then cache[1] = {} end end"""
    assert_doubts(rerun_script(shop, script, "if n == 80 then collectgarbage() end"), "weak")


def test_dead_code_in_a_script_with_a_weak_table_is_no_difference(shop):
    script = """cache = cache or setmetatable({}, {__mode = "v"})
                function on_step(n) cache[n % 50] = {n}; local junk = ("x"):rep(100) .. n end"""
    report = rerun_script(shop, script, "if n > 999999 then rare = 1 end")
    assert report["verdict"] == "equivalent", report["reason"]


def modes(declare, numbers):
    return "".join(declare.format(name, number) for name, number in numbers.items())


MODE = "if (n == 35) mode = RUN; if (mode == WALK || mode == IDLE) --x; if (mode == RUN) ++x;"
DEFINE, CONSTANT = "\n#define {} {}\n", "\nconstexpr int {} = {};\n"


@pytest.mark.parametrize("declare, after", [
    (DEFINE, {"IDLE": 0, "WALK": 1, "JOG": 2, "RUN": 3}),
    (CONSTANT, {"IDLE": 0, "WALK": 2, "RUN": 1})],
    ids=["inserted", "swapped"])
@pytest.mark.parametrize("compiler", ["g++", "clang++-19"])
def test_a_renumbered_name_settles_nothing(shop, declare, after, compiler):
    before = modes(declare, {"IDLE": 0, "WALK": 1, "RUN": 2})
    report = shop.try_patch(world("int mode = IDLE, x = 0;", MODE, before),
                            before, modes(declare, after), compiler=compiler)
    assert_doubts(report, "renumbers RUN")


def test_a_name_that_is_renumbered_alone_differs_as_a_tuned_one_does(shop):
    game = world("int mode = IDLE, x = 0;", MODE, modes(DEFINE, {"IDLE": 0, "WALK": 1, "RUN": 2}))
    assert shop.try_patch(game, "RUN 2", "RUN 20")["first_difference"]["step"] == 51
    found = shop.try_patch(game, "RUN 2", "RUN 20", flags=["--from", 0])["first_difference"]
    assert (found["step"], found["fields"]) == (
        35, [{"path": "mode", "original": "2", "patched": "20"}])


@pytest.mark.parametrize("compiler", ["g++", "clang++-19"])
def test_a_tuned_number_is_a_difference(shop, compiler):
    game = world("int hp = 0;", "if (n == 80) hp = HEAL;", modes(DEFINE, {"BITE": 5, "HEAL": 5}))
    report = shop.try_patch(game, "HEAL 5", "HEAL 6", compiler=compiler)
    assert (report["first_difference"]["step"], report["from_step_0"]) == (80, None)


@pytest.mark.parametrize("holder, add", [
    ("std::set<Enemy*>", "for (Enemy* e : made) enemies.insert(e);"),
    ("std::vector<Enemy*>", "std::ranges::sort(made); enemies.assign(made, made + 2);")],
    ids=["set", "sorted"])
def test_an_order_by_address_differs_if_the_game_goes_by_it(shop, holder, add):
    game = world(f"{holder} enemies; int first = 0;", f"""
        if (n != 80) return;
        Enemy* volatile scratch = nullptr;
        Enemy* made[2] = {{new Enemy{{1}}}};
        delete scratch;
        made[1] = new Enemy{{2}};
        {add}
        first = (*enemies.begin())->id;""", "struct Enemy { int id; };",
                 ["algorithm", "set", "vector"])
    found = shop.try_patch(game, "= nullptr", "= new Enemy{}")["first_difference"]
    assert found["step"] == 80
    assert {"path": "first", "original": "1", "patched": "2"} in found["fields"]


def test_what_a_unions_other_member_left_behind_is_state(shop):
    game = world("int kind = 0; union { int key; int place[2]; } event{};", """
        if (n == 70) kind = 1, event.place[0] = event.place[1] = 7;
        if (n == 80) kind = 2, event.key = 5;""")
    report = shop.try_patch(game, "kind = 2,", "kind = 2, event = {},")
    assert report["first_difference"]["step"] == 80
    assert report["first_difference"]["fields"] == [
        {"path": "event[4]", "original": "7", "patched": "0"}]


def test_a_class_that_is_only_renamed_is_no_difference(shop):
    game = world("Creep* creep = new Runner; int x = 0;", "x += creep->speed();", """
        struct Creep { virtual int speed() { return 1; } };
        struct Runner : Creep { int speed() override { return 2; } };""")
    report = shop.try_patch(game, "Runner", "Sprint")
    assert report["verdict"] == "equivalent", report


def test_a_float_with_two_names_differs_as_a_float(shop):
    game = world("struct { union { float x, u; }; union { float y, v; }; } at{};",
                 "if (n == 80) at.y = 2.5;")
    assert shop.try_patch(game, "2.5", "3.5")["first_difference"]["fields"] == [
        {"path": "at.y", "original": "2.5", "patched": "3.5"}]
