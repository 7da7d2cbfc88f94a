"""Marks keep their checks, and so are a regression suite that outlives the recorded structs."""
import json

import pytest

from commits import (BUGS, SOURCES, bugs_after, export_bugs, import_bugs, nightly, renames_after,
                     without_fixes)
from harness import CANNOT_BE_TESTED, CHECK_FAILED, COULD_NOT_RUN, INCONCLUSIVE, REFUSED, wait_until
from workshop import Workshop, edited, world

NIGHTS = (3, 12, 15, 16, 18, 22, 30)  # bench/suite/run has one after every commit.


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    return Workshop(tmp_path_factory.mktemp("shop"))


@pytest.fixture(scope="module")
def build(shop):
    """build(N) is the library after N commits."""
    built = {}
    return lambda n: built.get(n) or built.setdefault(n, shop.build(SOURCES[n]))


@pytest.fixture(scope="module")
def exports(shop, build):
    return export_bugs(shop, build(0))


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(recorders=3, gateways=1)


def outcomes(results):
    return {case["check"]: case["outcome"] for case in results["cases"]}


def test_a_kept_check_is_used_wherever_its_mark_goes(make_cluster, shop, build, exports, tmp_path):
    cluster = make_cluster(recorders=3, gateways=1, workers=1)
    marks = import_bugs(cluster, exports)
    one_fix = {"debt.lua": "passed", "stun.lua": "failed"}

    def batch(where, *targets):
        return outcomes(where.json("batch", *targets, "--build", build(1), "--quick", code=None))
    for flags in [], ["--workers"]:
        assert batch(cluster, "--status=fixed", *flags) == {**one_fix, None: "failed"}
    assert cluster.json("marks", "stun.lua")["total"] == 1
    assert cluster.json("marks", "expect")["total"] == 0
    assert "world.enemy.stun > 0" in cluster.tickrec("show", marks["stun"]).stdout

    file = tmp_path / "kept.tickrec"
    cluster.tickrec("export", marks["stun"], "-o", file)
    assert batch(shop, file) == {"stun.lua": "failed"}
    cluster.tickrec("backup", tmp_path / "backup")
    other = make_cluster(recorders=3, gateways=1)
    other.tickrec("recover", tmp_path / "backup")
    imported = other.json("import", file)["mark"]
    other.gateways[0].kill()
    assert batch(other, marks["debt"], imported) == one_fix


def test_a_mark_keeps_only_a_check_that_it_fails(cluster, shop, exports):
    marks = {bug: cluster.json("import", exports / f"{bug}.tickrec")["mark"] for bug in BUGS}
    debt = exports / "debt.lua"
    longest = shop.write("longest.lua", debt.read_text().ljust(4096))
    for check, code, words in [
            (exports / "stun.lua", REFUSED, "stun.lua never applies"),
            (shop.check("expect(true)")[1], REFUSED, "does not fail"),
            (shop.check("expect(w.manna)")[1], COULD_NOT_RUN, "manna"),
            (shop.write("long.lua", debt.read_text().ljust(4097)), COULD_NOT_RUN, "limit is 4096")]:
        assert words in cluster.json("edit", marks["debt"], "--check", check, code=code)["error"]

    everything = ["--if-status=none", "--yes"]
    assert cluster.json("edit", *everything, "--check", longest)["edited"] == [marks["debt"]]
    assert cluster.json("edit", *everything, "--check", debt)["edited"] == []
    assert cluster.json("edit", marks["debt"], "--check", debt)["facts"]["check_name"] == debt.name
    assert cluster.json("edit", marks["debt"], "--check", "")["facts"]["check"] == ""


def test_a_nightly_batch_sees_a_fix_reverted_among_30_commits(cluster, shop, build, exports):
    import_bugs(cluster, exports)
    assert len(SOURCES) == 31
    rebased_on = []
    for commits in NIGHTS:
        rebases, cases = nightly(cluster, shop, build(commits), commits)
        assert {bug: case["outcome"] for bug, case in cases.items()} == {
            bug: "failed" if bug in bugs_after(commits) else "passed" for bug in BUGS}, commits
        rebased_on += [commits] * rebases
    assert rebased_on == [12, 15, 18, 22, 30]

    suite = ["--status=fixed", "--build"]
    unfixed = shop.build(without_fixes(SOURCES[30]))
    cluster.tickrec("rebase", *suite, unfixed)
    assert cluster.json("rebase", *suite, unfixed)["up_to_date"] == 3
    assert cluster.json("show", cases["debt"]["name"])["note"].count("Rebased from") == 1
    assert cluster.json("batch", *suite, unfixed, code=None)["failed"] == 3


def test_a_folder_is_rebased_into_another(shop, build, exports, tmp_path):
    def rebase(library, renames, *flags, code=0):
        return shop.json("rebase", exports, "--build", library, *flags,
                         "--renames", shop.write("renames.txt", renames), code=code)
    every, new = renames_after(30), ["-o", tmp_path / "new"]
    unfixed = shop.build(without_fixes(SOURCES[18]))
    shop.tickrec("batch", exports, "--build", build(18), code=CANNOT_BE_TESTED)
    assert "name a folder" in rebase(unfixed, every, code=COULD_NOT_RUN)["error"]
    malformed = rebase(unfixed, "\nHero", *new, code=COULD_NOT_RUN)
    assert "renames.txt:2: 'Hero'" in malformed["error"]
    slip = rebase(unfixed, "Hero::mana=enrgy", *new, code=COULD_NOT_RUN)
    assert "new build has no Hero::enrgy" in slip["cases"][0]["reason"]
    assert rebase(build(30), every, *new, code=INCONCLUSIVE)["not_rebased"] == 3

    done = rebase(unfixed, every, *new)
    assert [case["evidence"] for case in done["cases"]] == ["same_stop", *["same_failure"] * 2]
    assert outcomes(shop.json("batch", new[1], "--build", build(18), code=CHECK_FAILED)) == {
        None: "passed", "debt.lua": "failed", "stun.lua": "passed"}
    assert "has a recording already" in rebase(unfixed, every, *new, code=REFUSED)["error"]


def test_a_mark_is_not_moved_to_a_build_in_which_its_check_never_applies(shop, exports, tmp_path):
    gutted = shop.build(edited(SOURCES[5], "stun = 20", "stun = 0"))
    report = shop.json("rebase", exports / "stun.tickrec", "--build", gutted,
                       "-o", tmp_path / "new.tickrec", code=INCONCLUSIVE)
    assert "the original first fails the check in step 54820" in report["reason"]


def test_a_name_that_is_used_again_is_followed_only_as_far_as_the_build_has_come(shop, tmp_path):
    names = [("hp", "shield"), ("health", "shield"), ("health", "hp")]
    builds = shop.build_all(*(world(f"int {a} = 0, {b} = 0;", f"{a} += 1, {b} += 2;")
                              for a, b in names))
    file = shop.play(builds[0], 100, lead=50)
    file.with_suffix(".lua").write_text("function check(w) expect(w.shield == 2 * w.hp) end")
    renames = shop.write("reused.txt", "World::hp=health\nWorld::shield=hp\n")
    for number, later in enumerate(builds):
        new = tmp_path / f"{number}.tickrec"
        report = shop.json("rebase", file, "--build", later, "--renames", renames, "-o", new)
        assert (report["evidence"], report["carried_over"]) == ("same_play", [])
        assert outcomes(shop.json("batch", new, "--build", later)) == {f"{file.stem}.lua": "passed"}


class Damage:
    """A fixed mark whose game's damage drops to 0, and which keeps a lax check for that."""

    def __init__(self, cluster, shop, folder):
        self.cluster, self.shop, self.file = cluster, shop, folder / "damage.lua"
        cluster.wait_for_ledger()
        self.first = cluster.json("import", shop.play(self.game("", 0), 100, lead=50))["mark"]
        wait_until(lambda: cluster.json("marks")["marks"], "it is listed")
        cluster.tickrec("edit", self.first, "--status=fixed", *self.check("> 0"))

    def game(self, fields, damage):
        return self.shop.build(
            world(f"{fields} int damage = 5;", f"if (n >= 80) damage = {damage};"))

    def check(self, condition):
        self.file.write_text(f"function check(world) expect(world.damage {condition}) end")
        return "--check", self.file

    def batch(self, fields, damage, marks):
        wait_until(lambda: self.cluster.json("marks", "--status=fixed")["total"] == marks,
                   "all are listed")
        done = self.cluster.tickrec("batch", "--status=fixed", "--build", self.game(fields, damage),
                                    "--json", code=None)
        found = {case["name"]: case["outcome"] for case in json.loads(done.stdout)["cases"]}
        assert done.returncode == (CHECK_FAILED if "failed" in found.values() else 0)
        return found


def test_a_check_that_is_made_stricter_after_a_rebase_is_run(cluster, shop, tmp_path):
    bug, wind, rain = Damage(cluster, shop, tmp_path), "int wind = 0;", "int rain = 0, wind = 0;"
    second = cluster.json("rebase", bug.first, "--build", bug.game(wind, 0))["mark"]
    assert bug.batch(wind, 1, marks=2) == {second: "passed"}
    cluster.tickrec("edit", bug.first, *bug.check(">= 5"))
    assert bug.batch(wind, 1, marks=2) == {bug.first: "failed", second: "passed"}

    # The strict check is now on a mark with fewer rebases than the lax one.
    cases = cluster.json("rebase", "--status=fixed", "--build", bug.game(rain, 0))["cases"]
    made = {case["name"]: case["mark"] for case in cases}
    assert bug.batch(rain, 1, marks=4) == {made[bug.first]: "failed", made[second]: "passed"}


def test_a_rebased_mark_whose_check_is_adapted_still_stands_for_the_old(cluster, shop, tmp_path):
    bug, wind, rain = Damage(cluster, shop, tmp_path), "int wind = 0;", "int rain = 0, wind = 0;"
    second = cluster.json("rebase", bug.first, "--build", bug.game(wind, 0),
                          *bug.check("~= 0"))["mark"]
    assert bug.batch(wind, 5, marks=2) == {second: "passed"}
    third = cluster.json("rebase", second, "--build", bug.game(rain, 0))["mark"]
    cluster.tickrec("edit", third, *bug.check("> world.rain"))
    cluster.tickrec("release", second)
    assert bug.batch(rain, 5, marks=2) == {third: "passed"}
