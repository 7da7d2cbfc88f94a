"""A patch to the initialiser of a static that is built already is played from step 0."""
import pytest

from workshop import INPUT, Workshop, edited, world

LATE = 3000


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


UNSEEN = pytest.mark.xfail(strict=True, raises=AssertionError,
                           reason="journal/bugs/lazy-set-up-unseen.md")
APART = "[[gnu::noipa]] int"
FROM_ARGUMENT = f"{APART} odds(int base) {{ static const int kOdds = base; return kOdds; }}"


@pytest.mark.parametrize("call, code", [
    pytest.param("odds(41)", FROM_ARGUMENT, id="argument"),
    pytest.param("luck(base())", f"""{FROM_ARGUMENT} {APART} base() {{ return 41; }}
        {APART} luck(int base) {{ return odds(base); }}""", id="result_from_afar", marks=UNSEEN),
    pytest.param("odds(41)", APART + """ odds(int base) { static int kept; static bool is_set;
        if (!is_set) kept = base, is_set = true;
        return kept; }""", id="argument_under_a_flag", marks=UNSEEN),
    pytest.param("odds()", """int odds() { static std::vector<int> table;
        if (table.empty()) table.push_back(41);
        return table[0]; }""", id="filled_if_empty", marks=UNSEEN),
    pytest.param("odds()", """int odds() { static std::unique_ptr<int> made;
        if (!made) made = std::make_unique<int>(41);
        return *made; }""", id="lazy_unique_ptr", marks=UNSEEN)])
def test_a_static_that_would_be_set_up_otherwise_is_not_identical(shop, call, code):
    game = world("long sum = 0;", f"sum += {call};", code, ["memory", "vector"])
    original, patch = shop.build_all(game, edited(game, "41", "42"), options=["-O0"])
    command = "rerun", shop.play(original, LATE, SHOTS, lead=50), "--build", patch
    if shop.json(*command, "--from", "0", code=None)["verdict"] != "differs":
        pytest.fail("--from 0 misses it too")
    report = shop.json(*command, code=None)
    assert report["verdict"] == "differs", report
