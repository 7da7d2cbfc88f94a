"""What a game leaves in its process, and a restored one or a room that takes over must not miss."""
import pytest

from harness import BIN
from workshop import INPUT, Workshop, world

SCOPE = "tickrec::OutsideWorld outside;"
GROUPING = """struct Grouping : std::numpunct<char> {
                std::string do_grouping() const override { return "\\3"; }
              };
              TICKREC_OUTSIDE bool is_set_up;"""
IMBUE = "std::cerr.imbue(std::locale(std::locale::classic(), new Grouping));"


@pytest.fixture
def shop(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    return Workshop(tmp_path)


@pytest.mark.parametrize("step", [
    f"""if ({SCOPE} !std::exchange(is_set_up, true)) std::set_terminate([] {{ abort(); }});
        if (n == 3) std::set_terminate([] {{ puts("game"); abort(); }});""",
    f"""if (n == 1) {IMBUE}
        if ({SCOPE} n % 20 == 0) std::cerr << std::put_money(2.L) << std::put_money(1.L, true);""",
    f"""if ({SCOPE} n == 1) {IMBUE}
        if (n == 290) std::cerr << n * 1000;"""], ids=["handler", "money", "scopes_locale"])
def test_a_scope_and_the_world_may_share_the_cxx_runtime(shop, step):
    game = shop.build(world("", step, GROUPING, ["iomanip", "iostream", "utility"]))
    assert shop.json("rerun", shop.play(game, 300, lead=50))["verdict"] == "identical"


def test_a_read_past_a_short_action_finds_nothing_of_an_earlier_step(shop):
    game = shop.build(world("uint64_t sum = 0;", """
        for (const tickrec_action& action : actions)
          sum += static_cast<const char*>(action.data)[20] + (&action)[1].size;"""))
    actions = [(5, INPUT, 1, "x" * 40), (5, INPUT, 2, "y" * 40), (290, INPUT, 1, "go")]
    assert shop.json("rerun", shop.play(game, 300, actions, lead=50))["verdict"] == "identical"


def test_a_room_that_takes_over_has_the_games_folder_variables_and_clock(shop):
    (shop.folder / "base/rules").mkdir(parents=True)
    (shop.folder / "base/rules/file").touch()
    shop.env.update(KEPT="server's", GONE="server's")
    game = shop.build(world("std::chrono::steady_clock::time_point ready;", """
        const auto is = [](const char* name, std::string_view value) {
          return (getenv(name) ?: "") == value;
        };
        if (n == 1) chdir("base/rules"), chdir(".."), chdir("./rules/"), setenv("MODE", "a", 1);
        if (n == 2) setenv("KEPT", "b", 0), unsetenv("GONE"), setenv("MODE", "ctf", 1);
        if (n == 30000) ready = std::chrono::steady_clock::now() + std::chrono::seconds(500);
        if (n == 30001) printf("%d%d%d%d%d\\n", access("file", F_OK) == 0, is("MODE", "ctf"),
                               is("KEPT", "server's"), is("GONE", ""),
                               std::chrono::steady_clock::now() < ready), fflush(stdout);
        """, headers=["chrono", "cstdio", "unistd.h"]))
    file = shop.play(game, 30000, lead=50)
    done = shop.tickrec("rerun", file, "--take-over", "--trust", "--", BIN / "duel-server", game,
                        "", shop.new_folder(), 30005, code=None)
    assert "11111\n" in done.stdout, done.stderr
