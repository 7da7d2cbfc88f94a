"""What a library keeps for the game, and a patch changes."""
import pytest

from workshop import Workshop, world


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


@pytest.mark.xfail(strict=True, reason="a library's settings are not compared")
@pytest.mark.parametrize("case", SETTINGS)
def test_a_setting_that_nothing_reads_yet_is_noticed(shop, case):
    assert try_setting(shop, SETTINGS[case][0], "1")["verdict"] != "identical"
