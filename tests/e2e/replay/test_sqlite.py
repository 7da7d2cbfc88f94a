"""A game keeps an SQLite database, which other processes use too."""
import fcntl
import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import pytest

from harness import BIN, wait_until
from workshop import Workshop, edited, world

# Gold only moves between players, so a reader that sees half a change, or loses one, can tell.
PAY = """begin immediate; update players set gold = gold - 1 where id = {0} % 50;
         update players set gold = gold + 1, name = printf('%.900c', 'y') where id = {0} * 7 % 50;
         insert into payments values('{1}'); commit"""
SETTINGS = "pragma busy_timeout = 60000; pragma synchronous = off; pragma wal_autocheckpoint = 40"
SCHEMA = """pragma journal_mode = wal; create table players(id integer primary key, name, gold);
            create table payments(payer); with recursive ids(id) as
              (select 0 union select id + 1 from ids where id < 49)
            insert into players select id, '', 100 from ids"""

LEDGER = world("""
    sqlite3* db = nullptr;
    int64_t others_payments = 0, spare = 0;
    int64_t run(const std::string& sql) {
      int64_t number = 0;
      const auto take = [](void* to, int, char** values, char**) {
        return *static_cast<int64_t*>(to) = atoll(values[0]), 0;
      };
      if (sqlite3_exec(db, sql.c_str(), take, &number, nullptr)) tickrec_fail(sqlite3_errmsg(db));
      return number;
    }""", f"""
    if (n % 150 == 1) sqlite3_close(db), sqlite3_open("game.db", &db), run("{SETTINGS}");
    const std::string number = std::to_string(n);
    run(R"({PAY.format(')" + number + R"(', "game")})");
    if (run("select total(gold) from players") != 5000) tickrec_fail("gold is lost");
    others_payments = run("select count(*) from payments where payer = 'other'");
    for (int tries = 0; n % 10 == 0 && others_payments < atoll(getenv("OTHERS")) * n / 10; ++tries)
      tries < 5000 ? (void)usleep(10000) : tickrec_fail("it sees no more of the other's payments"),
      others_payments = run("select count(*) from payments where payer = 'other'");
    """, headers=["sqlite3.h", "string", "unistd.h"])
STEPS = 400


@pytest.fixture
def shop(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with closing(sqlite3.connect("game.db")) as db:
        db.executescript(SCHEMA)
    shop = Workshop(tmp_path)
    shop.env.update(TICKREC_ALLOW_IMPORTS="fchown", OTHERS="0")
    return shop


def payments_by(payer):
    with closing(sqlite3.connect("game.db")) as db:
        assert db.execute("pragma integrity_check").fetchall() == [("ok",)]
        assert db.execute("select total(gold) from players").fetchall() == [(5000,)]
        return db.execute("select count(*) from payments where payer = ?", [payer]).fetchone()[0]


def test_its_marks_rerun_and_take_a_patch(shop):
    game, patch = shop.build_all(LEDGER, edited(LEDGER, "const std::string number",
                                                "spare += n == 390; const std::string number"),
                                 options=["-lsqlite3"])
    file = shop.play(game, STEPS, lead=50)
    assert payments_by("game") == STEPS
    assert shop.json("rerun", file)["verdict"] == "identical"
    report = shop.json("rerun", file, "--build", patch, code=None)
    assert (report["verdict"], report["first_difference"]["step"]) == ("differs", 390)


@pytest.mark.parametrize("journal", ["wal", "delete"])
def test_two_rooms_and_another_program_share_it(shop, journal):
    with closing(sqlite3.connect("game.db")) as db:
        db.execute(f"pragma journal_mode = {journal}")
    game = shop.build(LEDGER, options=["-lsqlite3"])
    shop.env["OTHERS"] = "5"  # So each room waits for, and must see, the other program's changes.
    paid = 0
    with ThreadPoolExecutor(2) as pool, closing(sqlite3.connect("game.db")) as db:
        rooms = [pool.submit(shop.play, game, STEPS, lead=200) for _ in range(2)]
        db.executescript(SETTINGS)
        while not all(room.done() for room in rooms):
            db.executescript(PAY.format(paid, "other"))
            paid += 1
            assert db.execute("select total(gold) from players").fetchall() == [(5000,)]
            time.sleep(0.002)
    files = [room.result() for room in rooms]
    assert (payments_by("game"), payments_by("other")) == (2 * STEPS, paid)
    for file in files:
        assert shop.json("rerun", file, "--from", 0)["verdict"] == "identical"


def test_what_is_read_under_a_lock_is_not_what_the_step_read_before(shop):
    game = shop.build(world("", """
        const int file = open("turn", O_RDWR);
        const auto turn = [&] { char now = 0; return pread(file, &now, 1, 0), now; };
        if (n == 5 && turn() == 'a') {
          close(creat("waiting", 0600));
          flock(file, LOCK_EX);
          if (turn() != 'b') tickrec_fail("it is stale");
        }
        close(file);""", headers=["fcntl.h", "sys/file.h", "unistd.h"]))
    Path("turn").write_text("a")
    with ThreadPoolExecutor(1) as pool:
        with open("turn", "r+") as turn:
            fcntl.flock(turn, fcntl.LOCK_EX)
            room = pool.submit(shop.play, game, 10)
            wait_until(Path("waiting").exists, "the game has read the file")
            turn.write("b")
        assert shop.json("rerun", room.result())["verdict"] == "identical"


def test_shared_pages_cross_while_the_game_sleeps(shop):
    game = shop.build(world("", """
        if (n != 5) return;
        const int file = open("turn", O_RDWR);
        flock(file, LOCK_SH);
        auto* turn = static_cast<volatile char*>(mmap(0, 2, PROT_WRITE, MAP_SHARED, file, 0));
        turn[0] = 'b';
        for (int tries = 0; turn[1] != 'b'; usleep(10000))
          if (++tries == 3000) tickrec_fail("it is stale");
        """, headers=["fcntl.h", "sys/file.h", "sys/mman.h", "unistd.h"]))
    Path("turn").write_text("aa")
    with ThreadPoolExecutor(1) as pool:
        room = pool.submit(shop.play, game, 10)
        wait_until(lambda: Path("turn").read_text() == "ba", "the game has written")
        with open("turn", "r+") as turn:
            turn.write("bb")
        assert shop.json("rerun", room.result())["verdict"] == "identical"


@pytest.mark.parametrize("journal, locking, is_safe", [
    ("wal", "normal", False), ("wal", "exclusive", False), ("delete", "exclusive", False),
    ("delete", "normal", True)])
def test_no_room_takes_over_a_world_that_trusts_its_database(shop, journal, locking, is_safe):
    with closing(sqlite3.connect("game.db")) as db:
        db.execute(f"pragma journal_mode = {journal}")
    game = shop.build(edited(LEDGER, SETTINGS, f"pragma locking_mode = {locking}; {SETTINGS}"),
                      options=["-lsqlite3"])
    file = shop.play(game, 50, lead=20)
    assert payments_by("game") == 50

    def serve(way, code):
        return shop.tickrec("rerun", file, way, "--trust", "--", BIN / "duel-server", game, "",
                            shop.new_folder(), 120, code=code)

    serve("--serve", 0)
    assert ("locked or shared" in serve("--take-over", 0 if is_safe else 2).stderr) != is_safe
    assert payments_by("game") == (170 if is_safe else 50)


@pytest.mark.parametrize("start", [
    'sqlite3_exec(db, "pragma locking_mode = exclusive; select * from rows", 0, 0, 0);',
    'sqlite3_prepare_v2(db, "select * from rows", -1, &cursor, 0), sqlite3_step(cursor);'],
    ids=["exclusive", "cursor"])
def test_nor_one_that_has_only_read_it_so_far(shop, start):
    with closing(sqlite3.connect("game.db")) as db:
        db.executescript("""pragma journal_mode = delete;
                            create table rows(a); insert into rows values (1), (2)""")
    game = shop.build(world("sqlite3* db = nullptr; sqlite3_stmt* cursor = nullptr;",
                            f'if (n == 1) {{ sqlite3_open("game.db", &db); {start} }}',
                            headers=["sqlite3.h"]), options=["-lsqlite3"])
    done = shop.tickrec("rerun", shop.play(game, 50, lead=20), "--take-over", "--trust", "--",
                        BIN / "duel-server", game, "", shop.new_folder(), 120, code=2)
    assert "locked or shared" in done.stderr
