"""In a proof's other plays, a game reads back what it has written."""
import pytest

from workshop import CUSTOM, INPUT, JOIN, Workshop, edited, world

HELPERS = """
    namespace fs = std::filesystem;
    void need(bool holds) { if (!holds) abort(); }
    std::string all(fs::path path) {
      std::ifstream in(path);
      return {std::istreambuf_iterator<char>(in), {}};
    }
    long ask(sqlite3* db, const char* sql) {
      long number = 0;
      need(!sqlite3_exec(db, sql, [](void* to, int, char** values, char**) {
        return *static_cast<long*>(to) = atol(values[0]), 0;
      }, &number, nullptr));
      return number;
    }"""
HEADERS = ["fcntl.h", "filesystem", "fstream", "sqlite3.h", "sys/stat.h", "unistd.h"]
OPEN = """sqlite3_open("game.db", &db), ask(db, "pragma synchronous = off;"
          "pragma journal_mode = {}; create table if not exists rows(a)")"""
ADD = """ask(db, "insert into rows values (printf('%.300c', 'x'))");
         need(ask(db, "select max(rowid) from rows") == saves);"""
HABITS = {
    "remove_all": """fs::create_directories("work/deep"), std::ofstream("work/deep/part") << n;
        need(fs::file_size("work/deep/part") == std::to_string(n).size());
        need(fs::remove_all("work") == 3 && !fs::exists("work"));""",
    "numbered": """const fs::path work = "work-" + std::to_string(saves);
        fs::create_directory(work), std::ofstream(work / "part") << n;
        need(fs::remove_all(work) == 2);""",
    "counter": """need(atoi(all("count").c_str()) == saves - 1);
        std::ofstream("new") << saves, fs::rename("new", "count");""",
    "ledger": """need(all("ledger") == std::string(saves - 1, 'x'));
        std::ofstream("ledger", std::ios::app) << "x";""",
    "oldest": """fs::create_directory("saves");
        std::vector<fs::path> kept{fs::directory_iterator("saves"), {}};
        need(kept.size() == std::min(saves - 1, 3));
        if (kept.size() == 3) need(fs::remove(*std::min_element(kept.begin(), kept.end())));
        std::ofstream("saves/" + std::to_string(10000 + saves)) << n;""",
    "never_there": """mkdir("work", 0700), rename("crash.log", "work/crash.log");
        need(rmdir("work") == 0);""",
    "others_make": """const std::string name = "part" + std::to_string(saves % 30);
        { tickrec::OutsideWorld outside; std::ofstream{name}; }
        need(unlink(name.c_str()) == 0);""",
    "others_empty": """const std::string work = "work" + std::to_string(saves), part = work + "/x";
        mkdir(work.c_str(), 0700), std::ofstream{part};
        { tickrec::OutsideWorld outside; unlink(part.c_str()); }
        need(rmdir(work.c_str()) == 0);""",
    "sqlite": f"if (!db) {OPEN.format('delete')}; {ADD}",
    "sqlite_reopened": f"{OPEN.format('delete')}; {ADD} sqlite3_close(db);",
    "sqlite_wal": f"if (!db) {OPEN.format('wal')}; {ADD}",
}


@pytest.fixture
def shop(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    shop = Workshop(tmp_path)
    shop.env["TICKREC_ALLOW_IMPORTS"] = "fchown"
    return shop


def proof_of_fix(shop, habit, *edits, each_step=""):
    """The game saves at times that its player chooses, and crashes for another reason."""
    source = world("int hp = 100, saves = 0; sqlite3* db = nullptr; bool mode = false;", f"""
        for (auto& action : actions) if (action.kind == {INPUT}) {{ ++saves; {habit} }}
        {each_step}
        if (n == 1280) hp -= 200;
        if (hp < 0) abort();""", HELPERS, ["algorithm", *HEADERS, "vector"])
    game, fix = shop.build_all(source, edited(source, "hp -= 200", "hp = 0", *edits),
                               options=["-lsqlite3"])
    actions = [(1, JOIN, 1, "j"), *((step, INPUT, 1, "save") for step in range(5, 1280, 40))]
    return shop.prove(shop.play(game, 1300, actions, crashes=True), fix)


def expect_no_verdict(proof):
    """No recording says what another program would have done in a play."""
    assert proof["verdict"] == "inconclusive" and "end early" in proof["proof"]["explanation"]


WITH_OTHERS = ["others_make", "others_empty"]


@pytest.mark.parametrize("habit", WITH_OTHERS)
def test_a_play_that_needs_another_program_has_no_verdict(shop, habit):
    expect_no_verdict(proof_of_fix(shop, HABITS[habit]))


@pytest.mark.parametrize("habit", [habit for habit in HABITS if habit not in WITH_OTHERS])
def test_a_true_fix_is_proved(shop, habit):
    proof = proof_of_fix(shop, HABITS[habit])
    assert proof["verdict"] == "proved", proof["proof"]


def test_a_fix_that_fails_on_what_it_has_written_is_not(shop):
    proof = proof_of_fix(shop, HABITS["counter"], "++saves;",
                         '++saves; need(saves < 60 || all("count") != "64");')
    assert proof["verdict"] != "proved" and "goes on for longer" in proof["proof"]["explanation"]


def test_a_folder_that_others_remove_is_no_guard(shop):
    proof = proof_of_fix(shop, """need(mkdir("outbox", 0700) == 0);
                                  tickrec::OutsideWorld outside;
                                  rmdir("outbox");""")
    expect_no_verdict(proof)


PART = '("out/part" + std::to_string(saves))'
SAVE_PART = f"need(bool(std::ofstream{PART} << n))"


@pytest.mark.parametrize("folder, save", [
    ("out", SAVE_PART), ("out/", SAVE_PART), ("./out", SAVE_PART),
    ("out", f'std::ofstream("new").close(), need(rename("new", {PART}.c_str()) == 0)')],
    ids=["plain", "slash", "dot", "rename"])
def test_a_folder_that_others_make_is_not_missing_for_good(shop, folder, save):
    proof = proof_of_fix(
        shop, f"if (n > 700) {save};",
        each_step=f"""if (n == 500) mode = access("{folder}", F_OK) == 0;
                      if (tickrec::OutsideWorld outside; n == 600) mkdir("out", 0700);""")
    expect_no_verdict(proof)


def test_a_file_is_not_given_what_the_room_wrote_only_later(shop):
    proof = proof_of_fix(shop, """if (saves > 1) need(all("mode") == (mode ? "late" : "early"));""",
                         each_step="""if (n == 1) std::ofstream("mode") << "early";
                         if (n == 900) std::ofstream("mode") << "late", mode = true;""")
    assert proof["verdict"] == "proved", proof["proof"]


@pytest.mark.parametrize("take, give, fails", [
    ('unlink("save")', 'std::ofstream("save") << n',
     'rename("save", "old") != 0 || rename("old", "save") != 0'),
    ('rmdir("saves")', 'mkdir("saves", 0700)', '!std::ofstream("saves/x") || unlink("saves/x")')],
    ids=["rename", "create"])
def test_a_change_fails_for_what_the_play_has_removed(shop, take, give, fails):
    """An input takes it away for four steps. An action uses it, and so does a timer."""
    source = world(f"int lost = 0; uint64_t began = 0; void use() {{ lost += {fails}; }}", f"""
        if (n == 1 || (began != 0 && n == began + 4)) {give}, began = 0;
        for (auto& action : actions) {{
          if (action.kind == {INPUT} && began == 0) {take}, began = n;
          if (action.kind == {CUSTOM}) use();
        }}
        if (n % 10 == 0) use();""", headers=["fstream", "sys/stat.h", "unistd.h"])
    game, half, whole = shop.build_all(
        source, edited(source, f"if (action.kind == {CUSTOM}) use();", ""),
        edited(source, "void use() {", "void use() { if (began != 0) return;"))
    file = shop.play(game, 700, [(1, JOIN, 1, "j"), (606, CUSTOM, 1, "load"),
                                 *((step, INPUT, 1, "save") for step in range(25, 660, 20))])
    check = shop.check("expect(w.lost == 0)")
    assert shop.prove(file, half, *check)["proof"]["verdict"] != "proved"
    assert shop.prove(file, whole, *check)["proof"]["verdict"] == "proved"


TEMPORARY = """char work[] = "work-XXXXXX";
               std::ofstream(mkdtemp(work) + std::string("/part")) << n;
               need(fs::remove_all(work) == 2);"""


def test_a_temporary_folder_starts_empty(shop):
    proof = proof_of_fix(shop, "", each_step=f"if (n % 50 == 0) {{ {TEMPORARY} }}")
    assert proof["verdict"] == "proved", proof["proof"]


def test_what_the_room_noted_unasked_hides_nothing_that_the_game_read(shop):
    """The room notes the folder's names after the game has last asked for its free space."""
    proof = proof_of_fix(shop, 'need(fs::space(".").capacity > 0);',
                         each_step='if (n == 1270) mkdir("late", 0700);')
    assert proof["verdict"] == "proved", proof["proof"]


def test_a_folder_guards_nothing_once_it_is_removed(shop):
    proof = proof_of_fix(shop, """need(mkdir("guard", 0700) == 0 && mkdir("guard", 0700) != 0);
                                  need(unlink("guard") != 0 && rmdir("guard") == 0);""")
    assert proof["verdict"] == "proved", proof["proof"]


@pytest.mark.xfail(strict=True, reason="journal/bugs/plays-meet-guards-that-are-not-there.md")
@pytest.mark.parametrize("habit", [
    """std::ofstream("log", std::ios::app) << "x"; need(fs::file_size("log") == saves);""",
    TEMPORARY], ids=["unseen", "dice"])
def test_a_play_may_want_what_the_recording_cannot_tell(shop, habit):
    assert proof_of_fix(shop, habit)["verdict"] == "proved"
