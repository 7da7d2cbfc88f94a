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


KEEPER = """
    std::string saves;
    static std::string here() { return std::filesystem::current_path(); }
    static std::string text_of(std::string path) {
      std::string text;
      return std::ifstream(path) >> text, text;
    }"""
SAVING = """
    const std::string folder = saves + (getenv("SAVES") ?: "");
    if (n == 2) std::ofstream(folder + "counts") << "ab";
    if (n == 300 || n == 303) {
      std::ofstream(folder + "new") << n;
      std::filesystem::rename(folder + "new", folder + "save");
      std::ofstream(folder + "log", std::ios::app) << n;
      std::fstream(folder + "counts") << n % 10;
    }
    if (n == 304) {
      unlink((folder + "old").c_str());
      std::set<std::string> names;
      for (auto entry : std::filesystem::directory_iterator(folder + "."))
        names.insert(entry.path().filename());
      printf("found %s %s %s %zu%zu%zu\\n", text_of(folder + "rules").c_str(),
             text_of(folder + "save").c_str(), text_of(folder + "counts").c_str(),
             names.count("rules"), names.count("save"), names.count("old"));
      fflush(stdout);
    }"""


def take_over_elsewhere(shop, monkeypatch, start, used):
    """`start` makes the game use the folder `used`, which the new room must not change."""
    live, own, used = shop.folder / "live", shop.folder / "own", shop.folder / used
    for folder in (live, own, used):
        folder.mkdir(parents=True, exist_ok=True)
    (used / "rules").write_text("ctf")
    (used / "old").touch()
    start = start.replace("USED", str(used))
    game = shop.build(world(KEEPER, f"if (n == 1) {{ {start}; }} {SAVING}",
                            headers=["fcntl.h", "filesystem", "fstream", "set", "unistd.h"]))
    monkeypatch.chdir(live)
    file = shop.play(game, 300, lead=50)
    before = {path.name: path.read_text() for path in used.iterdir()}
    assert before["save"] == "300"
    monkeypatch.chdir(own)
    done = shop.tickrec("rerun", file, "--take-over", "--trust", "--", BIN / "duel-server", game,
                        "", played := shop.new_folder(), 305, code=None)
    assert {path.name: path.read_text() for path in used.iterdir()} == before
    assert [path.read_text() for path in own.rglob("save")] == ["303"]
    return done.stdout, played


@pytest.mark.parametrize("start, used", [
    ('chdir("USED")', "live/data"),
    ('chdir("USED")', "rooms/17"),
    ('chdir("../data")', "data"),
    ('int home = open(".", O_RDONLY); chdir("/"); fchdir(home); close(home)', "live"),
    ('setenv("SAVES", (here() + "/").c_str(), 1)', "live"),
    ('setenv("SAVES", "USED/", 1)', "rooms/17"),
    ('saves = here() + "/data/"', "live/data"),
    ('saves = "USED/"', "rooms/17"),
    ('saves = "../data/"', "data"),
    ('chdir("/"); saves = "USED/" + 1', "rooms/17"),
    ('chdir("USED/.."); chdir("USED"); saves = "../17/"', "rooms/17")],
    ids=["below", "outside", "beside", "fchdir", "variable", "variable_outside", "remembered",
         "elsewhere", "relative", "from_the_root", "out_and_in"])
def test_a_room_that_takes_over_leaves_the_live_rooms_files_alone(shop, monkeypatch, start, used):
    found, played = take_over_elsewhere(shop, monkeypatch, start, used)
    assert "found ctf 303 3b 110\n" in found
    file, = played.glob("*.tickrec")
    assert shop.json("rerun", file)["verdict"] == "identical"


def test_it_may_enter_and_make_folders_elsewhere_and_still_has_its_devices(shop, monkeypatch):
    used = shop.folder / "rooms/17"
    used.mkdir(parents=True)
    (used / "rules").write_text("ctf")
    game = shop.build(world(KEEPER, f"""
        if (n != 303) return;
        chdir("{used}"), std::ofstream("save") << "new";
        std::filesystem::create_directories("a/b"), chdir("a/b");
        std::fstream(here() + "/../../rules") << "C";
        std::ofstream("/dev/stdout") << text_of("../../rules") << text_of("{used}/save");
        """, headers=["filesystem", "fstream", "unistd.h"]))
    file = shop.play(game, 300, lead=50)
    monkeypatch.chdir(shop.new_folder())
    done = shop.tickrec("rerun", file, "--take-over", "--trust", "--", BIN / "duel-server", game,
                        "", shop.new_folder(), 305)
    assert "Ctfnew" in done.stdout
    assert {path.name: path.read_text() for path in used.iterdir()} == {"rules": "ctf"}
