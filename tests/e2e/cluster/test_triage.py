"""`marks --group` tells bugs apart, and `edit` deals with many marks at once."""
from concurrent.futures import ThreadPoolExecutor

import pytest

from api_client import Client
from duel import DAMAGE_CHECK, record_in
from harness import COULD_NOT_RUN, REFUSED, wait_until
from recordings import Recorded
from workshop import INPUT, Workshop, serve, world

GAME = world("int* volatile none = nullptr;", """
    for (const auto& action : actions) {
      if (action.client == 3) tickrec_fail(n == 50 ? "elf 17 has no home" : "elf 4 has no home");
      strike(none, action.client);
    }""", """
    [[gnu::always_inline]] inline void wound(int* health) { *(volatile int*)health = 1; }
    [[gnu::noipa]] void strike(int* target, int weapon) {
      if (weapon == 1) *(volatile char*)target = 2;
      if (weapon == 2) *(volatile short*)target = 3;
      wound(target);
    }""")


def line_of(text):
    return GAME[:GAME.index(text)].count("\n") + 1


def ids(found):
    return {mark["id"] for mark in found["marks"]}


def test_crashes_are_grouped_by_their_lines_across_builds(make_cluster, tmp_path):
    cluster = make_cluster(recorders=3, gateways=1)
    first, moved = Workshop(tmp_path).build_all(GAME, "\n" * 100 + GAME)
    env = {**cluster.env, "TICKREC_CONFIG": str(cluster.folder / "room.toml")}
    crashes = [(first, 1), (first, 1), (first, 2), (first, 4), (first, 3), (first, 3), (moved, 1)]
    for number, (build, client) in enumerate(crashes, 1):
        serve(build, "", 100, [(10 * number, INPUT, client, "x")], 50, env, code=None)
        wait_until(lambda: sum("stack" in one for one in cluster.json("marks")["marks"]) == number,
                   "the crash is listed")

    def groups():
        steps = {mark["id"]: mark["step"] for mark in cluster.json("marks")["marks"]}
        return sorted((sorted(steps[mark] for mark in group["marks"]), group["title"])
                      for group in cluster.json("marks", "--group")["groups"])
    assert [steps for steps, _ in groups()] == [[10, 20], [30], [40], [50, 60], [70]]
    assert cluster.json("marks", "strike")["total"] == 5

    cluster.add("worker").start()
    wait_until(lambda: cluster.json("marks", "--proof=saved")["total"] == 0, "all are verified")
    assert groups() == [([10, 20, 70], f"SIGSEGV in strike at game.cpp:{line_of('= 2;') + 100}"),
                        ([30], f"SIGSEGV in strike at game.cpp:{line_of('= 3;')}"),
                        ([40], f"SIGSEGV in wound at game.cpp:{line_of('= 1;')}"),
                        ([50, 60], "the game failed in step 60: elf 4 has no home")]
    assert (Client(cluster).json("GET", "marks?group=true&limit=2")["groups"]
            == cluster.json("marks", "--group")["groups"][:2])
    text = cluster.tickrec("marks", "--group", "wound").stdout
    assert f"from strike at game.cpp:{line_of('wound(target)')}\n" in text
    for words, count in (f"game.cpp:{line_of('= 2;') + 100}", 1), ("no home", 2), ("0x", 0):
        assert cluster.json("marks", words)["total"] == count


def test_marks_are_edited_by_filter_and_grouped_by_check_or_original(make_cluster, tmp_path):
    cluster = make_cluster(recorders=3, gateways=1)
    a, b, c, d, e = (record_in(cluster).mark for _ in range(5))
    wait_until(lambda: cluster.json("marks")["total"] == 5, "all are listed")
    (tmp_path / "damage.lua").write_text(DAMAGE_CHECK)
    cluster.tickrec("edit", a, b, "--check", tmp_path / "damage.lua", "--status=open")
    assert cluster.json("edit", d, "--duplicate-of", c[:12])["facts"] == {
        "duplicate_of": c, "status": "duplicate"}
    assert "own duplicate" in cluster.json("edit", c, "--duplicate-of", d, code=REFUSED)["error"]

    def groups():
        found = cluster.json("marks", "--group")
        return {group["kind"]: set(group["marks"]) for group in found["groups"]}
    assert groups() == {"check": {a, b}, "duplicates": {c, d}, "other": {e}}
    cluster.tickrec("edit", c, "--duplicate-of", a)
    assert groups() == {"check": {a, b, c, d}, "other": {e}}

    change = ["--if-status=open", "--owner=ana", "--add-tag=Shields", "--remove-tag=duel"]
    assert "edit 2 marks. Add --yes" in cluster.json("edit", *change, code=REFUSED)["error"]
    assert set(cluster.json("edit", *change, "--dry-run")["would_edit"]) == {a, b}
    assert cluster.json("marks", "--owner=ana")["total"] == 0
    assert set(cluster.json("edit", *change, "--yes")["edited"]) == {a, b}
    assert ids(cluster.json("marks", "shields", "--tag=Shields", "--owner=ana")) == {a, b}
    assert ids(cluster.json("marks", "--tag=duel")) == {c, d, e}
    edits = cluster.json("show", a)["edits"]
    cluster.tickrec("edit", *change, "--yes")
    assert cluster.json("show", a)["edits"] == edits
    assert "--add-tag" in cluster.json("edit", a, "--tag=x", code=COULD_NOT_RUN)["error"]

    tags = [f"t{number}" for number in range(6)]
    before = cluster.json("show", e)["tags"]
    with ThreadPoolExecutor(len(tags)) as pool:
        list(pool.map(lambda tag: cluster.tickrec("edit", e, "--add-tag", tag), tags))
    assert sorted(cluster.json("show", e)["tags"]) == sorted(before + tags)
    too_many = [f"--add-tag=u{number}" for number in range(27)]
    assert "up to 32 tags" in cluster.json("edit", e, *too_many, code=COULD_NOT_RUN)["error"]


def test_a_chain_of_duplicates_never_closes(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1)
    one, two, three = Recorded(cluster, 50, 100, 150, steps=200).marks
    cluster.tickrec("edit", one, "--duplicate-of", two)
    cluster.tickrec("edit", two, "--duplicate-of", three)
    cluster.tickrec("edit", three, "--duplicate-of", one, code=None)
    assert not cluster.json("show", three)["facts"].get("duplicate_of")


@pytest.mark.parametrize("workers", [0, 1])
def test_exceptions_from_two_functions_are_two_groups(make_cluster, tmp_path, workers):
    cluster = make_cluster(recorders=3, gateways=1, workers=workers)
    game = Workshop(tmp_path).build("#include <map>\n" + world("std::map<int, int> none;", """
        for (const auto& action : actions) action.client == 1 ? heal(none) : hurt(none);""", """
        [[gnu::noipa]] void heal(std::map<int, int>& all) { all.at(1) += 1; }
        [[gnu::noipa]] void hurt(std::map<int, int>& all) { all.at(2) -= 1; }"""))
    env = {**cluster.env, "TICKREC_CONFIG": str(cluster.folder / "room.toml")}
    for step, client in (10, 1), (20, 2), (30, 2):
        serve(game, "", 100, [(step, INPUT, client, "x")], 50, env, code=None)
    proof = "verified" if workers else "saved"
    wait_until(lambda: [mark["proof"] for mark in cluster.json("marks")["marks"]] == [proof] * 3,
               "all are listed")
    hurts, heals = cluster.json("marks", "--group")["groups"]
    for group, count, function in (hurts, 2, "hurt"), (heals, 1, "heal"):
        assert len(group["marks"]) == count and "map::at" in group["title"]
        assert function in [frame["function"].split(" ")[0] for frame in group["stack"]]
