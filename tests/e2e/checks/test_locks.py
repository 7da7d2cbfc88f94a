"""A game that locks its log still gets verdicts."""
from pathlib import Path

import pytest

from workshop import CUSTOM, INPUT, JOIN, Workshop, edited, world

GAME = world("int hp = 100, rule = 0;", """
    /*before*/
    std::ifstream("early") >> rule;
    rule += getenv("HOME") != nullptr;
    const int log = open("log", O_WRONLY | O_CREAT | O_APPEND, 0600);
    flock(log, LOCK_EX), write(log, "step\\n", 5), flock(log, LOCK_UN), close(log);
    std::ifstream("late") >> rule;
    if (n == 80) hp -= 200;
    /*after*/""", headers=["fcntl.h", "fstream", "sys/file.h", "unistd.h"])
READS = """if (int add = 0; n == 70 && std::ifstream("{}") >> add && getenv("HOME")) hp += add;"""


@pytest.fixture
def shop(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for name in ("early", "late"):
        Path(name).write_text("5")
    return Workshop(tmp_path)


@pytest.mark.parametrize("place, name", [("/*after*/", "early"), ("/*before*/", "late")])
def test_a_patch_may_read_on_the_other_side_of_a_lock(shop, place, name):
    report = shop.try_patch(GAME, place, READS.format(name))
    assert (report["verdict"], report["first_difference"]["step"]) == ("differs", 70)


def test_a_fix_is_proved(shop):
    source = edited(GAME, "/*after*/", "if (hp < 0) abort();")
    game, fix = shop.build_all(source, edited(source, "hp -= 200", "hp = 0"))
    assert shop.prove(shop.play(game, 100, crashes=True), fix)["proof"]["verdict"] == "proved"


# A save holds its guard for 40 steps. The patch cures the admin's, but a player's can still fail.
SAVER = world("int lost = 0, guard = -1; uint64_t began = 0;", """
    if (began != 0 && n == began + 40) DROP;
    const auto save = [&] { TAKE ? void(began = n) : void(++lost); };
    if (n % 100 == 50) save();
    for (auto& action : actions) {
      if (tickrec::data_of(action) == "save") save();
      if (action.kind == 256) save();
    }""", """
    bool lock(int& guard) {
      const int file = open("guard", O_CREAT | O_WRONLY, 0600);
      return flock(file, LOCK_EX | LOCK_NB) == 0 ? (guard = file, true) : (close(file), false);
    }""", ["fcntl.h", "sys/file.h", "sys/stat.h", "unistd.h"])


@pytest.mark.parametrize("take, drop", [
    ('close(open("guard", O_CREAT | O_EXCL | O_WRONLY, 0600)) == 0', 'unlink("guard")'),
    ("lock(guard)", "close(guard)"),
    ('mkdir("guard", 0700) == 0', 'rmdir("guard")'),
    ('symlink("me", "guard") == 0', 'unlink("guard")')],
    ids=["new_file", "flock", "folder", "link"])
def test_a_play_meets_the_games_own_guard(shop, take, drop):
    source = edited(SAVER, "TAKE", take, "DROP", drop)
    game, half = shop.build_all(source, edited(source, "if (action.kind == 256) save();", ""))
    actions = [(1, JOIN, 1, "j"), *((step, INPUT, 1, "m") for step in range(5, 2040, 7)),
               *((step, INPUT, 1, "save") for step in range(95, 1900, 100)),
               (1975, CUSTOM, 1, "admin")]
    file = shop.play(game, 2040, actions, lead=900)
    proof = shop.prove(file, half, *shop.check("expect(w.lost == 0)"))["proof"]
    assert proof["verdict"] != "proved"


@pytest.mark.parametrize("habit", [
    """mkdir("stage", 0700), make("stage/world"), rename("stage", numbered.c_str());""",
    "make(numbered);",
    """make("job"), std::filesystem::remove(std::filesystem::absolute("job"));""",
    """mkdir("a", 0700), mkdir("b", 0700);
       const int logs[] = {open("a/log", O_CREAT | O_WRONLY, 0600),
                           open("b/log", O_CREAT | O_WRONLY, 0600)};
       for (int log : logs) if (flock(log, LOCK_EX) != 0) abort();
       for (int log : logs) close(log);"""],
    ids=["renamed_folder", "numbered", "whole_path", "namesake_locks"])
def test_a_play_meets_no_guard_that_is_not_there(shop, habit):
    source = world("int hp = 100;", f"""
        const std::string numbered = "save-" + std::to_string(n);
        if (n % 50 == 0) {{ {habit} }}
        if (n == 280) hp -= 200;
        if (hp < 0) abort();""", """
        void make(std::string path) {
          if (close(open(path.c_str(), O_CREAT | O_EXCL | O_WRONLY, 0600)) != 0) abort();
        }""", ["fcntl.h", "filesystem", "sys/file.h", "sys/stat.h", "unistd.h"])
    game, fix = shop.build_all(source, edited(source, "hp -= 200", "hp = 0"))
    proof = shop.prove(shop.play(game, 300, lead=150, crashes=True), fix)
    assert proof["verdict"] == "proved", proof


def test_a_play_may_list_a_folder_that_it_has_changed(shop):
    source = world("int hp = 100;", """
        if (n % 50 == 0) {
          mkdir("work", 0700), close(open("work/part", O_CREAT | O_WRONLY, 0600));
          std::filesystem::remove_all("work");
        }
        if (n == 280) hp -= 200;
        if (hp < 0) abort();""", headers=["fcntl.h", "filesystem", "sys/stat.h", "unistd.h"])
    game, fix = shop.build_all(source, edited(source, "hp -= 200", "hp = 0"))
    assert shop.prove(shop.play(game, 300, lead=150, crashes=True), fix)["verdict"] == "proved"


NEW_FILE = 'close(open("first-run", O_CREAT | O_EXCL | O_WRONLY, 0600)) == 0'
NEW_FOLDER = 'mkdir("first-run", 0700) == 0'


def proof_with_old_guard(shop, take, between, is_free, steps=2100, in_window=""):
    """The game takes a guard long before the window, and tries again just after the bug."""
    source = world("int hp = 100;", f"""
        if (n == 1 && !({take})) abort();
        if (n == 2) {{ {between}; }}
        if (n == {steps} - 50) {{ {in_window}; }}
        if (n == {steps} + 200 && ({take}) != {int(is_free)}) abort();
        if (n == {steps}) hp -= 200;
        if (hp < 0) abort();""", headers=["cstdio", "fcntl.h", "sys/stat.h", "unistd.h"])
    game, fix = shop.build_all(source, edited(source, "hp -= 200", "hp = 0"))
    proof = shop.prove(shop.play(game, steps + 10, crashes=True), fix)["proof"]
    return "said to crash" if "but crashed" in proof["explanation"] else proof["verdict"]


BY_OTHERS = 'tickrec::OutsideWorld outside; remove("first-run")'


@pytest.mark.parametrize("take, between, is_free", [
    (NEW_FILE, "", False), (NEW_FILE, "", True), (NEW_FILE, BY_OTHERS, False),
    (NEW_FILE, BY_OTHERS, True), (NEW_FOLDER, BY_OTHERS, False), (NEW_FOLDER, BY_OTHERS, True),
    (NEW_FILE, 'rename("first-run", "old"), rename("old", "first-run")', True)],
    ids=["there", "in_the_way", "missed", "taken", "folder_missed", "folder_taken", "renamed_back"])
def test_a_play_does_not_guess_what_was_made_before_the_window(shop, take, between, is_free):
    assert proof_with_old_guard(shop, take, between, is_free) == "inconclusive"


def test_nor_if_that_was_over_20_minutes_before(shop):
    assert proof_with_old_guard(shop, NEW_FILE, "", False, steps=38000) == "inconclusive"


@pytest.mark.parametrize("take, between, is_free, verdict", [
    (NEW_FILE, "", False, "proved"), (NEW_FILE, "", True, "said to crash"),
    (NEW_FILE, 'unlink("first-run")', True, "proved"),
    (NEW_FILE, 'rename("first-run", "old")', True, "proved"),
    (NEW_FOLDER, "", False, "proved"), (NEW_FOLDER, BY_OTHERS, False, "said to crash")],
    ids=["there", "in_the_way", "removed", "renamed", "folder", "folder_missed"])
def test_it_knows_if_the_window_made_anything_in_that_folder(shop, take, between, is_free, verdict):
    assert proof_with_old_guard(shop, take, between, is_free,
                                in_window='mkdir("other", 0700)') == verdict
