"""A game that locks its log still gets verdicts."""
from pathlib import Path

import pytest

from workshop import Workshop, edited, world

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
