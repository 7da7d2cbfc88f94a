"""What a library keeps for the game, and a patch changes."""
import pytest

from workshop import Workshop, edited, engine, world


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    return Workshop(tmp_path_factory.mktemp("shop"))


def test_a_byte_that_is_pushed_back_is_noticed(shop, tmp_path):
    (tmp_path / "level").write_text("abc")
    game = world(f'FILE* level = fopen("{tmp_path}/level", "r");',
                 "if (n == 80) ungetc('x', level);", headers=["cstdio"])
    report = shop.try_patch(game, "'x'", "'y'")
    assert report["verdict"] == "inconclusive", report
    assert "step 80" in report["reason"] and "121 pushed back" in report["reason"], report


def test_so_is_the_one_behind_it(shop, tmp_path):
    (tmp_path / "level").write_text("abc")
    game = world(f'FILE* level = fopen("{tmp_path}/level", "r");',
                 "if (n == 80) ungetc('x', level), ungetc('z', level);", headers=["cstdio"])
    report = shop.try_patch(game, "'x'", "'y'")
    assert report["verdict"] == "inconclusive", report
    assert "122, 121 pushed back" in report["reason"], report


SETTINGS = {
    "variable": ('setenv("HARD", "1", 1)', 'getenv("HARD") != nullptr'),
    "format": ("std::cout << std::hex", "std::cout.flags()"),
    "locale": ("std::locale::global(std::locale(std::locale(), new Comma))",
               "std::use_facet<std::numpunct<char>>(std::locale()).decimal_point()"),
}


def try_setting(shop, change, reading):
    game = world("int seen = 0;", f"if (n == 80) {{}} if (n == 90) seen = {reading};", """
        struct Comma : std::numpunct<char> { char do_decimal_point() const { return ','; } };""",
                 ["cstdlib", "iostream", "locale"])
    return shop.try_patch(game, "80) {}", f"80) {{ {change}; }}")


@pytest.mark.parametrize("case", SETTINGS)
def test_a_setting_counts_once_the_game_reads_it(shop, case):
    report = try_setting(shop, *SETTINGS[case])
    assert report["verdict"] in ("differs", "inconclusive"), report


@pytest.mark.parametrize("case", ["variable", "locale", "format"])
def test_a_setting_that_nothing_reads_yet_is_noticed(shop, case):
    assert try_setting(shop, SETTINGS[case][0], "1")["verdict"] in ("differs", "inconclusive")


def test_so_is_that_of_an_engine_that_owns_its_memory(shop):
    game = engine("", 'if (n == 80) setenv("HARD", "0", 1);', "#include <cstdlib>")
    report = shop.try_patch(game, '"0"', '"1"', options=["--tickrec-own-memory"])
    assert report["verdict"] == "inconclusive" and "$HARD" in report["reason"]


def test_a_debug_print_counts_only_if_it_leaves_another_format(shop):
    printed = "if (n == 80) std::cout << std::setprecision(2) << 0.5"
    assert "format" in try_step(shop, "/**/", "/**/", f"{printed};")["reason"]
    report = try_step(shop, "/**/", "/**/", f"{printed} << std::setprecision(6);")
    assert report["verdict"] == "identical"


def test_a_loggers_format_is_not_put_down_to_the_patch(shop, monkeypatch):
    monkeypatch.setitem(shop.env, "LIVE", "1")
    game = world("int sum = 0;", """
        if (tickrec::OutsideWorld outside; n == 70 && getenv("LIVE")) std::cout << std::hex;
        if (n == 80) std::cout.precision(3);
        sum += 2 * n;""", headers=["cstdlib", "iostream"])
    assert shop.try_patch(game, "2 * n", "n + n")["verdict"] == "identical"


POINT = """struct Point : std::numpunct<char> {
      char sign;
      Point(char sign) : sign(sign) {}
      char do_decimal_point() const { return sign; }
    };
    #define USE(sign) std::locale::global(std::locale(std::locale::classic(), new Point(sign)));
    #define SET(name, value) setenv(#name, #value, 1);"""


def try_step(shop, step, *edits, **options):
    game = world("int score = 0;", step, POINT,
                 ["cstdlib", "iomanip", "iostream", "locale", "sstream", "unistd.h"])
    return shop.try_patch(game, *edits, **options)


@pytest.mark.parametrize("step, edit, told", [
    ("if (n == 100) SET(A, 1)", ("A, 1", "A, 2"), '$A is "1" in the original and "2"'),
    ("if (n == 40) SET(A, 1)", ("A, 1", "A, 2"), '$A is "1" in the original and "2"'),
    ("if (n == 80) {}", ("80) {}", '80) unsetenv("HOME");'), "and removed in the patch"),
    ("if (n == 80) USE(',')", ("','", "';'"), "the global locale is Point with sign"),
    ('if (n == 80) chdir("/");', ('chdir("/")', ""), "the working folder is / in the original"),
], ids=["last_step", "before_the_window", "removed", "member", "folder"])
def test_the_setting_is_named(shop, step, edit, told):
    report = try_step(shop, step, *edit, flags=["--from", 0])
    assert report["verdict"] == "inconclusive" and told in report["reason"], report


@pytest.mark.parametrize("step, edit", [
    ("if (n == 80) { SET(A, 1) SET(B, 2) }", ("SET(A, 1) SET(B, 2)", "SET(B, 2) SET(A, 1)")),
    ("if (n == 10) USE(',') /**/", ("/**/", "std::ostringstream() << 1.5 * n;")),
    ("/**/", ("/**/", "auto old = USE(',') std::locale::global(old);")),
], ids=["order", "cache", "put_back"])
def test_what_leaves_the_same_settings_is_no_difference(shop, step, edit):
    assert try_step(shop, step, *edit)["verdict"] in ("identical", "equivalent")


@pytest.mark.xfail(strict=True, reason="the world does not say whether the server had the variable")
def test_nor_is_a_variable_that_is_set_and_removed_again(shop):
    report = try_step(shop, "/**/", "/**/", 'if (n == 80) { SET(UNUSED, 1) unsetenv("UNUSED"); }')
    assert report["verdict"] == "equivalent"


def test_a_setting_hides_no_later_difference(shop):
    report = try_step(shop, "if (n == 60) SET(A, 1) if (n == 100) score = 5;",
                      "A, 1", "A, 2", "= 5", "= 6")
    assert (report["verdict"], report["first_difference"]["step"]) == ("differs", 100)


@pytest.mark.parametrize("first, change, told", [
    ("", "collectgarbage('stop')", "and stopped and incremental (200, 100, 13) in the patch"),
    ("", "collectgarbage('incremental', 400)", "and incremental (400, 100, 13) in the patch"),
    ("", "collectgarbage('generational')", "and generational (20, 100) in the patch"),
    ("", "collectgarbage('stop') collectgarbage() collectgarbage('restart')", None),
    ("collectgarbage('generational')",
     "local all = {} for i = 1, 20000 do all[i] = {} end", None),
], ids=["stop", "pause", "mode", "restarted", "garbage"])
def test_what_luas_collector_is_told_is_noticed_and_what_it_does_is_not(shop, first, change, told):
    script = first + " function on_step(n) if n == 100 then --[[more]] end end"
    game, patch = shop.build_scripts(script, edited(script, "--[[more]]", change))
    report = shop.json("rerun", shop.play(game, 100, lead=50), "--build", patch, code=None)
    assert report["verdict"] == ("inconclusive" if told else "equivalent"), report
    assert not told or told in report["reason"], report


def test_an_engines_stream_leaves_no_setting_in_doubt(shop):
    game = engine("/* new */", "drops = {int((std::ostringstream() << n).str().size())};",
                  "#include <sstream>\n")
    report = shop.try_patch(game, "/* new */", "long armour = 0;", options=["--tickrec-own-memory"])
    assert report["verdict"] == "equivalent", report["reason"]
