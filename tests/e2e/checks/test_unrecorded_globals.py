"""A global that no recording has is never read as the library's file starts it."""
import pytest

from harness import COULD_NOT_RUN
from workshop import Workshop, engine, world

ENGINE = engine("", """
    drops = {int(n)}, g_state.health -= 9, g_zero = n, g_name[0] = 'x';""", """
    struct State { int health; } g_state = {100};
    int g_zero;
    char g_name[] = "ana";
    [[gnu::used, gnu::retain]] extern State* const kState = &g_state;
    [[gnu::used, gnu::retain]] extern char* const kName = g_name;
    [[gnu::used, gnu::retain]] extern const int kLimits[] = {3, 4};
    [[gnu::used, gnu::retain]] extern const char* const kTitle = "rally";""")


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    return Workshop(tmp_path_factory.mktemp("shop"))


@pytest.fixture(scope="module")
def file(shop):
    return shop.play(shop.build(ENGINE, options=["--tickrec-own-memory"]), 50)


@pytest.mark.parametrize("path", ["g_state.health", "g_zero", "g_name"])
def test_an_engines_global_is_refused_with_the_reason(shop, file, path):
    check = shop.check(f"expect(w.{path} ~= nil)")
    for command in (["inspect", file, path], ["history", file, path], ["find", file, *check],
                    ["rerun", file, *check]):
        assert "is not recorded" in shop.tickrec(*command, code=COULD_NOT_RUN).stderr, command


def test_nor_is_one_read_through_a_constant(shop, file):
    shop.tickrec("find", file, *shop.check("expect(w.kState.health > 0)"), code=COULD_NOT_RUN)
    assert "ana" not in shop.tickrec("inspect", file, "kName").stdout


def test_an_engines_constants_are_read(shop, file):
    shop.tickrec("find", file, *shop.check("expect(w.kLimits[1] == 4 and w.kTitle == 'rally')"))


def test_a_pointer_to_a_global_outside_the_world_leads_to_no_value(shop):
    game = world("Stats* stats = &g_stats;", "tickrec::OutsideWorld scope; stats->left -= 9;",
                 "struct Stats { int left; }; TICKREC_OUTSIDE Stats g_stats = {100};")
    shop.tickrec("find", shop.play(shop.build(game), 50), *shop.check("expect(w.stats.left > 0)"),
                 code=COULD_NOT_RUN)
