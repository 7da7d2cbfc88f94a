"""A patch to the way in which a static was filled before the window is played from step 0."""
import pytest

from harness import DIFFERS, INCONCLUSIVE
from workshop import INPUT, Workshop, edited, world

LATE = 3000
OLD = 36_900  # Such a mark does not rest on the checkpoint of step 0.


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    return Workshop(tmp_path_factory.mktemp("shop"))


def expect_seen(proof, static):
    assert proof["verdict"] in ("still_fails", "crashed"), proof
    assert any(one["kind"] == "static_set_up" and static in one["subject"]
               for one in proof["obstacles"]), proof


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
    ("static const", "static", "0 * pistol()", "0")],
    ids=["const", "variable", "unused_by_the_original", "written", "rich_rows", "both"])
def test_a_static_that_is_first_used_after_the_fix_is_the_patchs_too(shop, shape):
    game = edited(GUNS, *shape)
    fix = edited(game, "is_shielded ? 0", "is_shielded ? pistol() / 2 + 0")
    original, whole, spoilt = shop.build_all(game, fix, edited(fix, "{1, 5}", "{1, 0}"))
    file, check = shop.play(original, LATE, SHOTS, lead=50), shop.check("expect(w.damage > 0)")
    assert shop.prove(file, whole, *check)["verdict"] == "proved"
    expect_seen(shop.prove(file, spoilt, *check), "pistol::table")


@pytest.mark.parametrize("bug", ["0 * pistol()", "0"])
def test_a_changed_table_that_crashes_the_patch_is_not_missed(shop, bug):
    game = edited(GUNS, "0 * pistol()", bug)
    fix = edited(game, f"? {bug}", "? pistol()", "{1, 5}", "{2, 5}")
    original, patch = shop.build_all(game, fix)
    file = shop.play(original, LATE, SHOTS, lead=50)
    proof = shop.prove(file, patch, *shop.check("expect(w.damage > 0)"))
    expect_seen(proof, "pistol::table")


def test_nor_is_one_that_is_not_const(shop):
    game = edited(GUNS, "const std::map", "std::map")
    original, patch = shop.build_all(game, edited(game, "0 * pistol", "pistol", "{1, 5}", "{2, 5}"))
    file = shop.play(original, LATE, SHOTS, lead=50)
    proof = shop.prove(file, patch, *shop.check("expect(w.damage > 0)"))
    expect_seen(proof, "pistol::table")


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
    expect_seen(shop.prove(file, spoilt, *check), "pistol::table")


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
    expect_seen(proof, "base::table")


@pytest.mark.parametrize("bystander", BYSTANDERS, ids=["reading", "state"])
def test_nor_does_it_while_the_builds_agree(shop, bystander):
    game = beside(bystander)
    original, patch = shop.build_all(game, edited(game, "{1, 5}", "{1, 6}"))
    file = shop.play(original, LATE, [(500, INPUT, 1, "hit"), SHOTS[-1]], lead=50)
    report = shop.json("rerun", file, "--build", patch, "--from", str(LATE - 50), code=None)
    assert (report["verdict"], report["first_difference"]["step"]) == ("differs", 500), report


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
    expect_seen(shop.prove(file, spoilt, *shop.check("expect(w.damage > 0)")), "pistol::")


@pytest.mark.parametrize("body, bug, fix", [
    ("if (shield) return 0; static std::vector<int> ammo; if (!shield) ammo = {5};"
     "return ammo.at(0);", "if (shield) return 0;", ""),
    ("if (shield) return 0; static std::map<int, int> ammo; if (!shield) ammo[0] = 5;"
     "return ammo.at(0);", "if (shield) return 0;", ""),
    ("static std::map<int, int> memo; const int key = 5;"
     "return memo.try_emplace(key, key).first->second - 5 * shield;",
     "key = 5", "key = 5 + 3 * shield"),
    ("if (shield) return 0; static const std::vector ids{g_last++ ? throw 1 : 5};"
     "return ids[0];", "if (shield) return 0;", ""),
    ("static std::map<int, int> config; if (!shield) return config[0] = 5;"
     "if (shield) return 0; static const std::vector rows{config[0] + 2};"
     "return rows[0];", "if (shield) return 0;", ""),
    ("static std::map<int, int> ammo; if (shield) ammo.clear(); else ammo[1] = 5;"
     "return ammo[1];", "if (shield) ammo.clear(); else", "if (!shield)"),
    ("if (shield) return 0; struct Log { int id, sizes[2]; };"
     "static const Log log{++g_last, {4, 5}}; return log.sizes[0];",
     "if (shield) return 0;", ""),
    ("if (shield) return 0; static const std::vector ids{++g_last}; return ids[0];",
     "if (shield) return 0;", "")],
    ids=["needed_state", "needed_entry", "cache", "built_only_once", "built_from_a_static",
         "reset_by_the_bug", "with_an_id", "built_from_state"])
def test_a_static_whose_initialiser_is_as_it_was_does_not_stop_a_proof(shop, body, bug, fix):
    game = edited(GUNS, "is_shielded ? 0 * pistol() : pistol()", "hit(is_shielded)",
                  "int pistol()", f"int g_last; int hit(bool shield) {{ {body} }} int pistol()")
    original, patch = shop.build_all(game, edited(game, bug, fix))
    file = shop.play(original, LATE, SHOTS, lead=50)
    assert shop.prove(file, patch, *shop.check("expect(w.damage > 0)"))["verdict"] == "proved"


APART = "[[gnu::noipa]] int"
FROM_ARGUMENT = f"{APART} odds(int base) {{ static const int kOdds = base; return kOdds; }}"
IF_EMPTY = "if (table.empty()) table.push_back(41); return table[0];"
LAZY = {
    "argument": ("odds(41)", FROM_ARGUMENT),
    "result_from_afar": ("luck(base())", f"""{FROM_ARGUMENT} {APART} base() {{ return 41; }}
        {APART} luck(int base) {{ return odds(base); }}"""),
    "argument_under_a_flag": ("odds(41)", APART + """ odds(int base) {
        static int kept; static bool is_set;
        if (!is_set) kept = base, is_set = true;
        return kept; }"""),
    "filled_if_empty": ("odds()", f"int odds() {{ static std::vector<int> table; {IF_EMPTY} }}"),
    "lazy_unique_ptr": ("odds()", """int odds() { static std::unique_ptr<int> made;
        if (!made) made = std::make_unique<int>(41);
        return *made; }"""),
    "global": ("odds()", f"std::vector<int> table; int odds() {{ {IF_EMPTY} }}"),
    "thread_local": ("odds()", f"thread_local std::vector<int> table; int odds() {{ {IF_EMPTY} }}"),
    "member": ("odds()", f"""struct {{ long calls; std::vector<int> table; }} g_odds;
        int odds() {{ auto& table = g_odds.table; ++g_odds.calls; {IF_EMPTY} }}"""),
    "untyped": ("odds()", """int odds() { static void* made;
        if (!made) made = new int(41);
        return *(int*)made; }""")}


def lazy_game(case, first_use=1):
    call, code = LAZY[case]
    return world("long sum = 0;", f"if (n >= {first_use}) sum += {call}; sum += n == 9999;", code,
                 ["memory", "vector"])


@pytest.mark.parametrize("first_use", [1, 1500])
@pytest.mark.parametrize("case", LAZY)
def test_a_static_that_would_be_set_up_otherwise_is_not_identical(shop, case, first_use):
    game = lazy_game(case, first_use)
    original, patch, harmless = shop.build_all(game, edited(game, "41", "42"),
                                               edited(game, "9999", "9998"), options=["-O0"])
    rerun = "rerun", shop.play(original, LATE, SHOTS, lead=50), "--build"
    report = shop.json(*rerun, patch, code=None)
    assert (report["verdict"], report["first_difference"]["step"]) == ("differs", first_use), report
    assert shop.json(*rerun, harmless)["verdict"] == "identical"


CACHES = {"array": "static int costs[99];", "map": "static std::map<int, int> costs;",
          "pointer": "static int* costs = new int[99]();",
          "untyped": "static void* kept = new int*(new int[99]()); int* costs = *(int**)kept;",
          "made_in_step_0": "int* costs = g_costs;",
          "thread_local": "thread_local std::vector<int> costs(99);"}


def cache_game(cache, key, later_key=None):
    """Entry k is filled in step 10 k, with a value that comes from afar."""
    return world("long sum = 0, early = 0;", f"""
        const int key = n < 900 ? n / 10 : {later_key or key};
        sum += relay(key, price(key)); sum += n == 9999; early += n == 15;""", f"""
        int* g_costs = new int[99]();
        {APART} price(int key) {{ return key == {key} ? 41 : 7; }}
        {APART} cost(int key, int price) {{
          {CACHES[cache]}
          if (!costs[key]) costs[key] = price;
          return costs[key];
        }}
        {APART} pass(int key, int price) {{ return cost(key, price) + 1; }}
        {APART} relay(int key, int price) {{ return pass(key, price) + 1; }}""", ["map", "vector"])


@pytest.mark.parametrize("key", [3, 80])
@pytest.mark.parametrize("cache", CACHES)
def test_nor_is_a_later_entry_of_a_cache(shop, cache, key):
    game = cache_game(cache, key)
    original, patch = shop.build_all(game, edited(game, "41", "42"))
    rerun = "rerun", shop.play(original, LATE, lead=50), "--build", patch
    # By default the confirmation finds it.
    for flags in [], ["--from", LATE - 50]:
        report = shop.json(*rerun, *flags, code=None)
        assert report["verdict"] == "differs" and report["first_difference"]["step"] == 10 * key
    assert [one["kind"] for one in report["obstacles"]] == ["static_set_up"]


@pytest.mark.parametrize("cache", CACHES)
def test_patches_that_leave_a_cache_alone_are_answered_for_the_window(shop, cache):
    game = cache_game(cache, 80)
    original, harmless, earlier, fix = shop.build_all(
        game, edited(game, "9999", "9998"),
        edited(game, "early += n == 15", "if (n == 15) early = (long)new int[9]"),
        edited(game, "9999", str(LATE)))
    rerun = "rerun", shop.play(original, LATE, lead=50), "--build"
    for patch, verdict in (harmless, "identical"), (earlier, "identical"), (fix, "differs"):
        window_alone = ["--from", LATE - 50] if patch == earlier else []
        report = shop.json(*rerun, patch, *window_alone, code=None)
        assert (report["verdict"], report["method"]) == (verdict, "graft"), report
    report = shop.json(*rerun, earlier, code=None)
    assert (report["first_difference"]["step"], report["obstacles"]) == (15, [])


LAST_ANSWER = world("long sum = 0;", f"""
    sum += cost(n < 500 ? 1 : n < {OLD - 9} ? 2 : 3);
    sum += n == 99999;""", APART + """ cost(int key) {
      static int last_key, last_cost;
      if (key != last_key) last_key = key, last_cost = key == 2 ? 41 : 7;
      return last_cost;
    }""")


def test_a_cache_of_one_entry_is_tried_too(shop):
    original, patch, harmless = shop.build_all(LAST_ANSWER, edited(LAST_ANSWER, "41", "42"),
                                               edited(LAST_ANSWER, "99999", "99998"))
    report = shop.json("rerun", shop.play(original, LATE, lead=50), "--build", patch, code=DIFFERS)
    assert report["first_difference"]["step"] == 500
    rerun = "rerun", without_start(shop, original), "--build"
    assert "last_cost" in shop.json(*rerun, patch, code=INCONCLUSIVE)["obstacles"][0]["subject"]
    assert shop.json(*rerun, harmless)["verdict"] == "identical"


@pytest.mark.parametrize("cache", CACHES)
def test_a_cache_from_lost_steps_is_not_trusted_because_the_window_adds_to_it(shop, cache):
    game = cache_game(cache, 3, f"n < {OLD - 20} ? 5 : n < {OLD - 9} ? 3 : 95")
    original, patch = shop.build_all(game, edited(game, "41", "42"))
    report = shop.json("rerun", without_start(shop, original), "--build", patch, code=INCONCLUSIVE)
    assert {one["kind"] for one in report["obstacles"]} == {"static_set_up"}


def without_start(shop, build):
    return shop.without_start(shop.play(build, OLD, lead=50))


@pytest.mark.parametrize("case", [case for case in LAZY if case != "untyped"])
def test_nor_is_it_once_the_start_is_gone(shop, case):
    game = lazy_game(case)
    original, patch, harmless, fix = shop.build_all(
        game, edited(game, "41", "42"), edited(game, "9999", "9998"),
        edited(game, "9999", str(OLD)), options=["-O0"])
    rerun = "rerun", without_start(shop, original), "--build"
    report = shop.json(*rerun, patch, code=INCONCLUSIVE)
    assert {one["kind"] for one in report["obstacles"]} == {"static_set_up"}
    assert shop.json(*rerun, harmless)["verdict"] == "identical"
    assert shop.json(*rerun, fix, code=DIFFERS)["first_difference"]["step"] == OLD


@pytest.mark.parametrize("step", ["if (n == 5) sum = odds(41);", "sum += odds(n == 1 ? 41 : 0);"],
                         ids=["not_used_again", "other_argument"])
def test_a_static_that_the_window_cannot_fill_again_needs_the_users_word(shop, step):
    game = world("long sum = 0;", step, FROM_ARGUMENT)
    original, patch = shop.build_all(game, edited(game, "41", "42"))
    rerun = "rerun", without_start(shop, original), "--build", patch
    obstacle, = shop.json(*rerun, code=INCONCLUSIVE)["obstacles"]
    assert obstacle["subject"] == "odds::kOdds" and f"--from {OLD - 50}" in obstacle["advice"]
    assert shop.json(*rerun, "--from", OLD - 50)["verdict"] == "identical"


def test_a_patch_that_changes_every_step_keeps_its_graft_beside_statics(shop):
    game = edited(lazy_game("filled_if_empty"), "sum += n == 9999;",
                  "static long total; total += 3; sum += total;")
    report = shop.try_patch(game, "+= 3", "+= 4")
    assert (report["method"], report["first_difference"]["step"]) == ("graft", 51), report


def test_a_static_that_is_filled_again_from_other_inputs_is_not_trusted(shop):
    game = world("long gold = 0;", f"""static const long prize = pot(n < 100 ? 12 : 30);
        if (n >= {OLD - 9}) gold += prize;""",
                 "[[gnu::noipa]] long pot(long players) { return players > 10 ? 100 : 0; }")
    original, patch = shop.build_all(game, edited(game, "players > 10", "players > 20"))
    report = shop.json("rerun", without_start(shop, original), "--build", patch, code=None)
    assert report["verdict"] in ("differs", "inconclusive")


@pytest.mark.parametrize("level", ["-O0", "-O2"])
@pytest.mark.parametrize("compiler", ["g++", "clang++-19"])
def test_nor_if_its_initialiser_is_inline_but_the_code_beside_may_change(shop, compiler, level):
    game = world("long gold = 0, players = 0;", f"""players = count(n);
        static const long prize = players > 10 ? 100 : 0;
        if (n >= {OLD - 9}) gold += prize + (n == 9999);""",
                 "long count(long n) { volatile long now = n < 100 ? 12 : 30; return now; }")
    original, patch, harmless = shop.build_all(
        game, edited(game, "players > 10", "players > 20"), edited(game, "9999", "9998"),
        compiler=compiler, options=[level])
    rerun = "rerun", without_start(shop, original), "--build"
    shop.tickrec(*rerun, patch, code=INCONCLUSIVE)
    shop.tickrec(*rerun, harmless)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
def test_nor_is_one_that_has_no_guard(shop):
    game = world("long gold = 0;", f"""static long prize = -1;
        if (prize < 0) prize = pot(n < 100 ? 12 : 30);
        if (n >= {OLD - 9}) gold += prize;""",
                 "[[gnu::noipa]] long pot(long players) { return players > 10 ? 100 : 0; }")
    original, patch = shop.build_all(game, edited(game, "players > 10", "players > 20"))
    report = shop.json("rerun", without_start(shop, original), "--build", patch, code=None)
    assert report["verdict"] in ("differs", "inconclusive")
