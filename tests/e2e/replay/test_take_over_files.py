"""A room that takes over in a folder of its own finds the game's files as they were."""
import contextlib
import re
import shutil
import sqlite3
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import BIN, run
from workshop import Workshop, world

HELPERS = """
    namespace fs = std::filesystem;
    std::string all(std::string path) {
      std::ifstream in(path);
      return in ? std::string(std::istreambuf_iterator<char>(in), {}) : "none";
    }
    void put(std::string path) {
      fs::create_directories(fs::absolute(path).parent_path());
      std::ofstream(path) << "gold";
    }
    void say(const auto&... parts) { ((std::cout << "found ") << ... << parts) << std::endl; }"""
HEADERS = ["dirent.h", "fcntl.h", "filesystem", "fstream", "iostream", "sqlite3.h", "sys/file.h",
           "sys/stat.h", "unistd.h"]


@pytest.fixture
def shop(tmp_path):
    shop = Workshop(tmp_path)
    shop.env["TICKREC_ALLOW_IMPORTS"] = "fchown"
    return shop


def files_in(folder):
    return {path: path.is_file() and (path.read_bytes(), path.stat().st_mode)
            for path in Path(folder).rglob("*")}


def found_after_taking_over(shop, monkeypatch, home, first, later, times=1, last=None, moves=False):
    """With `last`, another room takes over from the one that took over. A server that `moves`
    enters the live one's folder before it opens its room."""
    game = shop.build(world(
        f"std::string home = {home}; FILE* file; DIR* folder; sqlite3 *db, *other;"
        "fs::file_time_type stamp;",
        f"if (n == 1) {{ {first}; }} if (n == 60) {{ {later}; }} if (n == 70) {{ {last or ''}; }}",
        HELPERS, HEADERS), options=["-lsqlite3"])
    (live := shop.new_folder() / "server").mkdir()
    monkeypatch.chdir(live)
    file = shop.play(game, 50, lead=20)
    before = files_in(live.parent)
    server = ["env", "-C", live if moves else ".", BIN / "duel-server"]
    monkeypatch.chdir(shop.new_folder())
    for _ in range(times):
        done = shop.tickrec("rerun", file, "--take-over", "--trust", "--", *server,
                            game, "", played := shop.new_folder(), 65)
    if last:
        firsts = files_in(first_folder := Path.cwd())
        monkeypatch.chdir(shop.new_folder())
        done = shop.tickrec("rerun", *played.glob("*.tickrec"), "--step", 65, "--take-over",
                            "--trust", "--", *server, game, "", shop.new_folder(), 75)
        assert files_in(first_folder) == firsts
    assert files_in(live.parent) == before
    assert shop.json("rerun", *played.glob("*.tickrec"))["verdict"] == "identical"
    return done.stdout.split("found ")[1].splitlines()[0]


ELSEWHERE = 'fs::current_path().parent_path() / "data"'
HOMES = pytest.mark.parametrize("home", ["fs::current_path()", '"."', ELSEWHERE],
                                ids=["whole", "relative", "elsewhere"])


@HOMES
@pytest.mark.parametrize("first, later, wanted", [
    ('put(home + "/log")',
     'std::ofstream(home + "/log", std::ios::app) << "!"; say(all(home + "/log"))', "gold!"),
    ('put(home + "/saves/a/b")', """fs::rename(home + "/saves", home + "/old");
        mkdir((home + "/saves").c_str(), 0700);
        say(all(home + "/old/a/b"), all(home + "/saves/a/b"), fs::is_empty(home + "/saves"))""",
     "goldnone1"),
    ('put(home + "/saves/a/b")', """const int refused = rmdir((home + "/saves").c_str());
        const int count = fs::remove_all(home + "/saves");
        say(refused, count, fs::exists(home + "/saves"))""", "-130"),
    ('put(home + "/slot")', """const int made = open((home + "/slot").c_str(),
        O_CREAT | O_EXCL | O_WRONLY, 0600); say(made, all(home + "/slot"))""", "-1gold"),
    ('put(home + "/pack"), file = fopen((home + "/pack").c_str(), "w+"); fputs("gold", file)',
     "char text[9] = {}; rewind(file), fread(text, 1, 8, file), say(text)", "gold"),
    ('put(home + "/maps/one"), chdir((home + "/maps").c_str())',
     'put("two"), say(all("one"), all("two"))',
     "goldgold"),
    ('put(home + "/save")', """fs::create_symlink(fs::absolute(home + "/save"), home + "/last");
        std::ofstream(home + "/last") << "lead!";
        say(all(home + "/save"), fs::file_size(home + "/last"))""", "lead!5"),
    ('put(home + "/save"), fs::create_symlink("save", home + "/last")',
     'std::fstream(home + "/last") << "b"; say(all(home + "/save"), all(home + "/last"))',
     "boldbold"),
    ('put(home + "/save"), file = fopen((home + "/save").c_str(), "r")', """char text[9] = {};
        pread(fileno(file), text, 8, 0), std::fstream(home + "/save") << "b";
        pread(fileno(file), text, 8, 0), say(text)""", "bold"),
    ('put(home + "/d/a"), folder = opendir((home + "/d").c_str())', """std::string names;
        readdir(folder), put(home + "/d/b"), fs::remove(home + "/d/a"), rewinddir(folder);
        while (dirent* entry = readdir(folder)) names += entry->d_name;
        say(names)""", "...b"),
    ('put(home + "/a/map"), symlink("a", (home + "/now").c_str()), put(home + "/b/map2"),'
     'symlink("me", (home + "/guard").c_str())', """const std::string now = home + "/now";
        const int failed = unlink(now.c_str()) + unlink((home + "/guard").c_str());
        symlink("b", now.c_str()), say(failed, all(now + "/map"), all(now + "/map2"))""",
     "0nonegold"),
    ('put(home + "/save"), stamp = fs::last_write_time(home + "/save")',
     'std::fstream(home + "/save").get(), say(stamp == fs::last_write_time(home + "/save"))', "1"),
    ('put(home + "/save")', """flock(open((home + "/save").c_str(), O_RDONLY), LOCK_SH);
        say(flock(open((home + "/save").c_str(), O_RDWR), LOCK_EX | LOCK_NB))""", "-1"),
    ('put(home + "/d/save")', """const fs::path top = fs::absolute(home);
        fs::current_path(top / "d"), fs::rename(top / "d", top / "e"), say(all("save"))""",
     "gold"),
    ('put(home + "/save")', """const int first = open((home + "/save").c_str(), O_RDONLY);
        const int second = dup(first);
        flock(first, LOCK_EX), say(flock(second, LOCK_EX | LOCK_NB))""", "0"),
    ('put(home + "/save")', """fchmod(open((home + "/save").c_str(), O_RDONLY), 0400);
        say(int(fs::status(home + "/save").permissions()))""", "256"),
    ('put(home + "/a"), file = fopen((home + "/a").c_str(), "r")', """char text[9] = {};
        pread(fileno(file), text, 8, 0), fs::rename(home + "/a", home + "/b");
        std::fstream(home + "/b") << "b"; pread(fileno(file), text, 8, 0), say(text)""", "bold"),
    ('put(home + "/d/a")', 'say(bool(std::ofstream(home + "/d")), all(home + "/d/a"))', "0gold"),
    ('put(home + "/d/a"), file = fopen((home + "/d/a").c_str(), "r")', """char text[9] = {};
        pread(fileno(file), text, 8, 0), fs::rename(home + "/d", home + "/e");
        std::fstream(home + "/e/a") << "b"; pread(fileno(file), text, 8, 0), say(text)""", "bold"),
    ('put(home + "/d/a"), put(home + "/f"), mkdir((home + "/empty").c_str(), 0700)',
     """const int over_file = rename((home + "/d").c_str(), (home + "/f").c_str());
        const int over_folder = rename((home + "/d/a").c_str(), (home + "/empty").c_str());
        say(over_file, over_folder, all(home + "/f"), all(home + "/d/a"))""", "-1-1goldgold")],
    ids=["append", "rename", "remove", "exclusive", "open", "entered", "new_link", "old_link",
         "reader", "listing", "folder_link", "time", "lock", "moved", "duplicate", "mode",
         "rotated", "over_folder", "renamed_folder", "other_kind"])
def test_its_copies_are_whole(shop, monkeypatch, home, first, later, wanted):
    assert found_after_taking_over(shop, monkeypatch, home, first, later) == wanted


OPEN = """sqlite3_open("game.db", &db);
          sqlite3_exec(db, "create table rows(a); insert into rows values (1), (2)", 0, 0, 0);"""
INSERT = 'sqlite3_exec(db, "insert into rows values (3)", 0, 0, 0), say(sqlite3_errmsg(db))'


@pytest.mark.parametrize("times", [1, 2])
def test_an_open_database_can_be_written(shop, monkeypatch, times):
    assert found_after_taking_over(shop, monkeypatch, '""', OPEN, INSERT, times) == "not an error"


@HOMES
def test_a_second_take_over_finds_the_files_as_the_first_left_them(shop, monkeypatch, home):
    found = found_after_taking_over(
        shop, monkeypatch, home,
        'for (auto name : {"/d/kept", "/d/edited", "/d/removed"}) put(home + name);'
        + OPEN.replace('"game.db"', '(home + "/game.db").c_str()'),
        """std::fstream(home + "/d/edited") << "b", put(home + "/d/new");
           fs::remove(home + "/d/removed"), sqlite3_exec(db, "delete from rows", 0, 0, 0)""",
        last="""sqlite3_exec(db, "insert into rows values (3); delete from rows where a", 0, 0, 0);
           say(all(home + "/d/kept"), all(home + "/d/edited"), all(home + "/d/new"),
               all(home + "/d/removed"), std::distance(fs::directory_iterator(home + "/d"), {}),
               sqlite3_changes(db), sqlite3_errmsg(db))""")
    assert found == "goldboldgoldnone31not an error"


@HOMES
def test_a_server_that_enters_the_live_folder_by_itself_changes_nothing_there(shop, monkeypatch,
                                                                              home):
    found = found_after_taking_over(
        shop, monkeypatch, home, 'put(home + "/save"), put(home + "/map")',
        'std::fstream(home + "/save") << "b"', moves=True,
        last='std::ofstream(home + "/new"), say(all(home + "/save"), all(home + "/map"))')
    assert found == "boldgold"


@pytest.mark.parametrize("start", ["/proc", "/"], ids=["read_only", "root"])
def test_a_server_may_start_where_it_cannot_keep_files(shop, monkeypatch, start):
    save = shop.new_folder() / "save"
    game = shop.build(world("", f"""
        if (n == 1) put("{save}");
        if (n == 60) std::fstream("{save}") << "b";
        if (n == 60) say(all("{save}"), tmpfile() != nullptr);
        """, HELPERS, HEADERS))
    file = shop.play(game, 50, lead=20)
    shop.env["TMPDIR"] = str(shop.new_folder())
    monkeypatch.chdir(start)
    done = shop.tickrec("rerun", file, "--take-over", "--trust", "--", BIN / "duel-server", game,
                        "", shop.new_folder(), 65)
    assert "found bold1" in done.stdout and save.read_text() == "gold"


@pytest.mark.parametrize("start, own", [("/proc", "self"), ("/", "proc")],
                         ids=["read_only", "root"])
def test_it_then_finds_the_recorded_files_by_relative_paths_too(shop, monkeypatch, start, own):
    game = shop.build(world("std::string home = fs::current_path();", f"""
        if (n == 1) put("save"), put("maps/one");
        if (n == 60) std::ofstream("save", std::ios::app) << "!", put("maps/two");
        if (n == 61 && fs::exists("{own}") && all(fs::absolute("save")) == "gold!" &&
            std::ranges::count(fs::directory_iterator("."), fs::directory_entry("./save")) &&
            chdir("maps") == 0)
          say(all(home + "/save"), all("../save"), all("one"), all("two"));
        """, HELPERS, [*HEADERS, "algorithm"]))
    monkeypatch.chdir(live := shop.new_folder())
    file = shop.play(game, 50, lead=20)
    before = files_in(live)
    shop.env["TMPDIR"] = str(shop.new_folder())
    monkeypatch.chdir(start)
    done = shop.tickrec("rerun", file, "--take-over", "--trust", "--", BIN / "duel-server", game,
                        "", shop.new_folder(), 65)
    assert "found gold!gold!goldgold" in done.stdout and files_in(live) == before


@pytest.mark.parametrize("start, holds", [
    ("/", 'fs::exists("proc/uptime")'),
    ("/proc", 'std::ranges::count(fs::directory_iterator("."), fs::directory_entry("./uptime"))'),
    ("/proc", 'chdir("sys") == 0 && (tickrec::OutsideWorld(), fs::exists("kernel"))')],
    ids=["root", "listing", "scope"])
def test_but_it_finds_those_of_the_folder_that_it_cannot_write(shop, monkeypatch, start, holds):
    game = shop.build(world("", f"if (n == 60) say(({holds}));", HELPERS, [*HEADERS, "algorithm"]))
    monkeypatch.chdir(shop.new_folder())
    file = shop.play(game, 50, lead=20)
    shop.env["TMPDIR"] = str(shop.new_folder())
    monkeypatch.chdir(start)
    done = shop.tickrec("rerun", file, "--take-over", "--trust", "--", BIN / "duel-server", game,
                        "", shop.new_folder(), 65)
    assert "found 1" in done.stdout


def test_a_variable_may_name_the_folder_around_both_servers(shop, monkeypatch):
    game = shop.build(world("std::string root = fs::current_path().parent_path();", """
        if (n == 1) setenv("ROOT", root.c_str(), 1), put("../save");
        if (n == 60) std::fstream("../save") << "b";
        if (n == 61) say(all(root + "/save"));""", HELPERS, HEADERS))
    monkeypatch.chdir(shop.new_folder())
    file = shop.play(game, 50, lead=20)
    monkeypatch.chdir(shop.new_folder())
    done = shop.tickrec("rerun", file, "--take-over", "--trust", "--", BIN / "duel-server", game,
                        "", shop.new_folder(), 65)
    assert "found bold" in done.stdout


def test_a_reader_of_a_database_does_not_hold_up_the_live_rooms_writers(shop, monkeypatch):
    """F_OFD_GETLK sees a lock as another process would."""
    read = """sqlite3_open_v2("game.db", &db, SQLITE_OPEN_READONLY, nullptr);
              sqlite3_stmt* query;
              sqlite3_prepare_v2(db, "select * from rows", -1, &query, 0);
              const bool has_row = sqlite3_step(query) == SQLITE_ROW;
              tickrec::OutsideWorld outside;
              struct flock lock{.l_type = F_WRLCK};
              fcntl(open((home + "/game.db").c_str(), O_RDWR), F_OFD_GETLK, &lock);
              say(has_row, lock.l_type == F_UNLCK)"""
    assert found_after_taking_over(shop, monkeypatch, "fs::current_path()",
                                   OPEN + "sqlite3_close(db)", read) == "11"


def rows_after_taking_over(shop, monkeypatch, access, meanwhile, once_open=""):
    """`meanwhile` is given the recorded room's database, and gives a context for the take-over."""
    count = f"""sqlite3_open_v2("game.db", &db, SQLITE_OPEN_{access}, nullptr);
        {once_open};
        sqlite3_stmt* query;
        sqlite3_prepare_v2(db, "select sum(a) from rows", -1, &query, 0);
        sqlite3_step(query), say(sqlite3_column_int(query, 0))"""
    game = shop.build(world("sqlite3* db;", f"""if (n == 1) {{ {OPEN} sqlite3_close(db); }}
                                                if (n == 60) {{ {count}; }}""",
                            HELPERS, HEADERS), options=["-lsqlite3"])
    monkeypatch.chdir(live := shop.new_folder())
    file = shop.play(game, 50, lead=20)
    monkeypatch.chdir(shop.new_folder())
    with meanwhile(live / "game.db"):
        shop.env["DATABASE"] = str(live / "game.db")
        done = shop.tickrec("rerun", file, "--take-over", "--trust", "--", BIN / "duel-server",
                            game, "", shop.new_folder(), 65)
    return done.stdout.split("found ")[1].splitlines()[0]


# It is more than the cache holds, so the file is changed before the commit.
SPILL = """pragma cache_size = 1; begin; update rows set a = 100;
           create table more(b); insert into more values (zeroblob(1000000)), (zeroblob(1000000))"""


def live_writer(work, leaves="-journal"):
    @contextlib.contextmanager
    def write(path):
        with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as writer:
            writer.executescript(work)
            assert Path(f"{path}{leaves}").exists()
            yield
            writer.commit()
    return write


@pytest.mark.parametrize("access, work", [
    ("READONLY", "pragma synchronous = off; begin; update rows set a = 100"), ("READWRITE", SPILL)],
    ids=["prepares", "changes"])
def test_it_does_not_meet_a_live_writers_journal(shop, monkeypatch, access, work):
    assert rows_after_taking_over(shop, monkeypatch, access, live_writer(work)) == "3"


def test_a_reader_is_told_to_wait_for_a_live_writer(shop, monkeypatch):
    query = 'say(sqlite3_errstr(sqlite3_exec(db, "select * from rows", 0, 0, 0)))'
    assert rows_after_taking_over(shop, monkeypatch, "READONLY", live_writer(SPILL),
                                  query) == "database is locked"


def test_no_copy_is_made_of_half_a_change_that_nothing_can_undo(shop, monkeypatch):
    """With no journal, only the writer's memory has the old rows."""
    writer = live_writer("pragma journal_mode = memory;" + SPILL, leaves="")
    query = 'say(sqlite3_errstr(sqlite3_exec(db, "select * from rows", 0, 0, 0)))'
    assert rows_after_taking_over(shop, monkeypatch, "READWRITE", writer,
                                  query) == "database is locked"
    assert not list(Path().rglob("game.db*"))


@pytest.mark.parametrize("mode", ["delete", "wal"])
def test_a_large_database_is_whole_though_its_writer_never_pauses(shop, monkeypatch, mode):
    """Each commit keeps the sum. A starved copier may find no gap, and must then make no copy."""
    def commit_until(path, started, done):
        with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as db:
            db.executescript(f"""pragma journal_mode = {mode}; pragma synchronous = off;
                create table gold(a, filler);
                with recursive n(i) as (values (1) union select i + 1 from n limit 30000)
                insert into gold select 0, zeroblob(3000) from n""")
            started.set()
            for turn in range(3, 10000):
                db.executescript(f"""begin; update gold set a = a + {turn} where rowid = {turn};
                    update gold set a = a - {turn} where rowid = 30000 - {turn}; commit""")
                if done.wait(1 / 30):
                    return

    @contextlib.contextmanager
    def writer(path):
        started, done = threading.Event(), threading.Event()
        with ThreadPoolExecutor(1) as pool:
            writing = pool.submit(commit_until, path, started, done)
            try:
                assert started.wait(300)
                yield
            finally:
                done.set()
            writing.result()  # None of its commits was refused.

    total = rows_after_taking_over(shop, monkeypatch, "READWRITE", writer)
    assert total == ("3" if Path("game.db").exists() else "0")
    if total == "3":
        with contextlib.closing(sqlite3.connect("game.db")) as copy:
            assert copy.execute("pragma integrity_check").fetchall() == [("ok",)]
            assert copy.execute("select sum(a), count() from gold").fetchall() == [(0, 30000)]


def test_so_is_one_whose_log_is_emptied_before_the_first_query(shop, monkeypatch):
    checkpoint = """{ tickrec::OutsideWorld outside; system(getenv("CHECKPOINT")); }"""
    shop.env["CHECKPOINT"] = (f"{sys.executable} -c \"import sqlite3; sqlite3.connect('$DATABASE')"
                              ".execute('pragma wal_checkpoint(truncate)')\"")
    writer = live_writer("pragma journal_mode = wal; update rows set a = 2", leaves="-wal")
    assert rows_after_taking_over(shop, monkeypatch, "READWRITE", writer, checkpoint) == "4"


def test_a_log_that_the_game_has_removed_does_not_come_with_its_database(shop, monkeypatch):
    later = """fs::remove("game.db-wal"), std::fstream("game.db"), say(fs::exists("game.db-wal"))"""
    first = OPEN + 'sqlite3_close(db), put("game.db-wal")'
    assert found_after_taking_over(shop, monkeypatch, '""', first, later) == "0"


@pytest.mark.parametrize("later, last", [
    ('fs::remove("game.db")', ""), ('fs::remove("game.db")', "second"), ("", "second")],
    ids=["removed", "removed_earlier", "kept_earlier"])
def test_nor_does_it_come_back_once_the_game_has_had_its_own(shop, monkeypatch, later, last):
    first = OPEN + 'sqlite3_close(db), put("game.db-wal")'
    later = f'std::fstream("game.db"), fs::remove("game.db-wal"); {later};'
    look = 'say(fs::exists("game.db-wal"))'
    assert found_after_taking_over(shop, monkeypatch, '""', first, later if last else later + look,
                                   last=last and look) == "0"


def test_but_a_dead_writers_journal_is_played_back(shop, monkeypatch):
    def write_and_die(path):
        run(sys.executable, "-c", "import os, sqlite3, sys; db = sqlite3.connect(sys.argv[1]);"
            "db.executescript(sys.argv[2]); os._exit(0)", path, SPILL, env=shop.env)
        assert Path(f"{path}-journal").exists()
        return contextlib.nullcontext()
    assert rows_after_taking_over(shop, monkeypatch, "READWRITE", write_and_die) == "3"


@pytest.mark.parametrize("first, last, wanted", [
    ("", "", "70"), ("", ', std::distance(fs::directory_iterator("."), {})', "701"),
    (f'put({ELSEWHERE} / "d/a"), put({ELSEWHERE} / "map"), fs::current_path({ELSEWHERE} / "d")',
     ', all("../map")', "70gold")], ids=["save", "listing", "entered"])
def test_a_take_over_may_return_to_an_earlier_ones_folder(shop, monkeypatch, first, last, wanted):
    game = shop.build(world("", f"""if (n == 1) {first};
                                    if (n % 10 == 0) std::ofstream("save") << n;
                                    if (n == 78) say(all("save"){last});""", HELPERS, HEADERS))
    monkeypatch.chdir(shop.new_folder())
    file, one, other = shop.play(game, 55, lead=20), shop.new_folder(), shop.new_folder()
    for folder, step in ((one, 55), (other, 65), (one, 75)):
        monkeypatch.chdir(folder)
        done = shop.tickrec("rerun", file, "--step", step, "--take-over", "--trust", "--",
                            BIN / "duel-server", game, "", played := shop.new_folder(), 10)
        file, = played.glob("*.tickrec")
    assert f"found {wanted}\n" in done.stdout


@pytest.mark.parametrize("first, later", [
    ('put("a"), fs::create_hard_link("a", "b")', 'std::fstream("a") << "b"; say(all("b"))'),
    ('put("d/a"), fs::create_hard_link("d/a", "b")',
     'std::ofstream("d/a") << "bold"; say(fs::hard_link_count("b") == 2 ? all("b") : "apart")'),
    ('file = fopen("a", "w")',
     'unlink("a"), std::ofstream("a") << "bold"; fputs("x", file), fflush(file), say(all("a"))'),
    ('file = fopen("a", "w"), std::ofstream("new") << "bold"',
     'rename("new", "a"), fputs("stale", file), fflush(file), say(all("a"))'),
    (f'put("a"), put({ELSEWHERE} / "a"), home = fs::current_path(), fs::current_path({ELSEWHERE})',
     'std::fstream("a") << "b"; std::fstream(home + "/a") << "t"; say(all("a"))'),
    ('home = fs::current_path().parent_path(), put("../a")',
     'std::fstream("../a") << "b"; say(all(home + "/a"))'),
    ('home = fs::current_path().parent_path(), put("../a")',
     'std::fstream(home + "/a") << "b"; say(all("../a"))'),
    ('home = fs::current_path().parent_path()',
     'std::ofstream("../a") << "bold"; say(all(home + "/a"))'),
    ('home = fs::current_path().parent_path()',
     'std::ofstream(home + "/a") << "bold"; say(all("../a"))'),
    ('put("../a")', 'std::fstream(fs::canonical("../a")) << "b"; say(all("../a"))'),
    ('put("../a")', 'std::fstream(fs::absolute("../a")) << "b"; say(all("../a"))'),
    ('put("../a")', 'std::fstream("../a") << "b"; say(all(fs::canonical("../a")))'),
    ('home = fs::current_path().parent_path()', """put(home + "/new"), put("../other");
        int count = 0;
        for (auto& entry : fs::directory_iterator("..")) count += entry.path().filename() == "new";
        say(count == 1 ? "bold" : "missed")"""),
    ('home = fs::current_path().parent_path()', """put("../new"); int count = 0;
        for (auto& entry : fs::directory_iterator(home)) count += entry.path().filename() == "new";
        say(count == 1 ? "bold" : "missed")"""),
    (f'put({ELSEWHERE} / "b"), home = fs::current_path(), chdir(({ELSEWHERE}).c_str())',
     'std::ofstream("a") << "bold"; put(home + "/a"), say(all("a"))'),
    (f'home = {ELSEWHERE}, put(home + "/b"), setenv("DATA", home.c_str(), 1)',
     'std::ofstream(home + "/a") << "bold"; put("data/a"), say(all(home + "/a"))')],
    ids=["hard_link", "truncated_link", "removed", "replaced", "namesakes", "above", "above_whole",
         "new_above", "new_whole", "canonical", "absolute", "canonical_copy", "listing_above",
         "listing_whole", "new_namesakes", "variable"])
def test_a_copy_is_the_same_file_by_every_name(shop, monkeypatch, first, later):
    assert found_after_taking_over(shop, monkeypatch, '""', first, later) == "bold"


def test_new_namesakes_stay_apart_in_a_second_take_over(shop, monkeypatch):
    first = f'put({ELSEWHERE} / "b"), home = fs::current_path(), chdir(({ELSEWHERE}).c_str())'
    assert found_after_taking_over(
        shop, monkeypatch, '""', first, 'std::ofstream("a") << "bold"; put(home + "/a")',
        last='say(all("a"), all(home + "/a"))') == "boldgold"


def test_a_reader_follows_its_file_whatever_the_working_folder(shop, monkeypatch):
    later = """char text[9] = {};
        const int reader = open("d/a", O_RDONLY);
        chdir("x"), rename("../d", "../e"), std::fstream("../e/a") << "b";
        pread(reader, text, 8, 0), say(text)"""
    first = 'put("d/a"), put("x/a")'
    assert found_after_taking_over(shop, monkeypatch, '""', first, later) == "bold"


def test_no_path_leads_through_a_missing_folder(shop, monkeypatch):
    later = 'say(fs::exists("missing/../a") ? "it" : "nothing")'
    assert found_after_taking_over(shop, monkeypatch, '""', 'put("a")', later) == "nothing"


@HOMES
def test_nor_through_a_file_or_a_removed_folder_but_through_any_other(shop, monkeypatch, home):
    found = found_after_taking_over(
        shop, monkeypatch, home,
        'put(home + "/a"), put(home + "/old/d/b"), put(home + "/gone/b")',
        """fs::remove_all(home + "/gone"), mkdir((home + "/new").c_str(), 0700);
           const auto error = [&](const char* path) {
             return open((home + path).c_str(), O_RDWR | O_CREAT, 0600) < 0 ? errno : 0;
           };
           say(error("/gone/../a") == ENOENT, error("/a/../a") != 0,
               error("/gone/../gone/../c") == ENOENT, all(home + "/old/d/../../a"),
               all(home + "/new/../old/./../a"))""")
    assert found == "111goldgold"


def test_only_the_first_lock_looks_for_the_files_copy(shop, monkeypatch, tmp_path):
    if shutil.which("strace") is None or run("strace", "true", env=None, code=None).returncode != 0:
        pytest.skip("strace cannot run here")
    game = shop.build(world("int file;", """
        if (n == 1) put("save");
        if (n == 60) file = open("save", O_RDONLY);
        for (int i = 0; n == 60 && i < 10; ++i) flock(file, LOCK_SH), flock(file, LOCK_UN);
        """, HELPERS, HEADERS))
    monkeypatch.chdir(shop.new_folder())
    file = shop.play(game, 50, lead=20)
    monkeypatch.chdir(shop.new_folder())
    shop.tickrec("rerun", file, "--take-over", "--trust", "--", "strace", "-y", "-o",
                 tmp_path / "calls", "-e", "trace=flock,%file", BIN / "duel-server", game, "",
                 shop.new_folder(), 65)
    calls = [line.partition("(")[0] for line in (tmp_path / "calls").read_text().splitlines()
             if re.search('save[">]', line)]
    assert calls[calls.index("flock"):][:20] == ["flock"] * 20


def test_a_lock_that_another_descriptor_dropped_is_no_reason_to_refuse(shop, monkeypatch):
    overlap = """sqlite3_open("game.db", &other);
        sqlite3_stmt *one, *two;
        sqlite3_prepare_v2(db, "select * from rows", -1, &one, 0);
        sqlite3_prepare_v2(other, "select * from rows", -1, &two, 0);
        sqlite3_step(one), sqlite3_step(two), sqlite3_finalize(one), sqlite3_finalize(two)"""
    assert found_after_taking_over(shop, monkeypatch, '""', OPEN + overlap,
                                   INSERT) == "not an error"


def test_an_open_database_may_have_been_copied_to_another_machine(shop, monkeypatch):
    game = shop.build(world("sqlite3* db;", f"if (n == 1) {{ {OPEN} }} if (n == 60) {INSERT};",
                            HELPERS, HEADERS), options=["-lsqlite3"])
    monkeypatch.chdir(live := shop.new_folder())
    file = shop.play(game, 50, lead=20)
    monkeypatch.chdir(shop.new_folder())
    Path("game.db").write_bytes((live / "game.db").read_bytes())
    (live / "game.db").unlink()
    done = shop.tickrec("rerun", file, "--take-over", "--trust", "--", BIN / "duel-server", game,
                        "", shop.new_folder(), 65)
    assert "found not an error" in done.stdout
