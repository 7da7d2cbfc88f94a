"""`tickrec bisect` names the commit that brought a bug, or says why it cannot."""
import json
import os
import signal
import subprocess
from pathlib import Path
from typing import Any

import pytest

from harness import BIN, COULD_NOT_RUN, INCONCLUSIVE, OK, REFUSED, run, wait_until
from workshop import INPUT, Workshop, edited, world

GAME = world("int hits = 0; int damage = 5; int armour = 1; long wind = 0;", """
    wind += 1;
    for (const auto& action : actions) ++hits, damage = strength(hits) - armour;""",
             "[[gnu::noipa]] int strength(int hits) { return 6; }")
HITS = [(step, INPUT, 1, "hit") for step in (20, 160, 170, 180)]
BUG = "return 6;", "return hits == 3 ? 1 : 6;"
CRASH = "return 6;", "if (hits == 3) __builtin_trap(); return 6;"
FIELD = "int hits = 0;", "short kills = 0; int hits = 0;"
TUNING = "wind += 1", "wind += 2"
BREAK = "struct World", "#error unfinished\nstruct World"
MAKE = f"{BIN / 'tickrec-cc'} g++ -std=c++20 -O1 -w game.cpp -o game.so"
Edit = tuple[str, ...]


class Project:
    """A repository whose commit N has the subject and the tag cN. An empty edit adds a comment."""

    def __init__(self, folder: Path, *edits: Edit) -> None:
        self.shop = Workshop(folder)
        self.folder = self.shop.new_folder()
        self.env = {**self.shop.env, "GIT_CONFIG_GLOBAL": "/dev/null", "GIT_CONFIG_NOSYSTEM": "1"}
        self.check = self.shop.check("expect(w.damage > 0)")
        self.sources: list[str] = []
        self.git("init", "--initial-branch=main")
        self.git("config", "user.name", "Zoë")
        self.git("config", "user.email", "zoe@studio.example")
        (self.folder / "game.cpp").write_text(GAME)
        for edit in (), *edits:
            self.commit(edit)

    def git(self, *words: str) -> str:
        return run("git", *words, env=self.env, cwd=self.folder).stdout.strip()

    def commit(self, edit: Edit) -> None:
        name, file = f"c{len(self.sources)}", self.folder / "game.cpp"
        self.sources.append(edited(file.read_text(), *edit) + ("" if edit else f"\n// {name}"))
        file.write_text(self.sources[-1])
        self.git("add", "game.cpp")
        self.git("commit", "-m", name)
        self.git("tag", name)

    def record(self, commit: int = -1, crashes: bool = False) -> "Project":
        self.mark = self.shop.play(self.shop.build(self.sources[commit]), 200, HITS, 50, crashes)
        return self

    def command(self, good: str = "c0", bad: str = "main", make: str = MAKE) -> list[Any]:
        return [BIN / "tickrec", "bisect", self.mark, f"--good={good}", f"--bad={bad}",
                "--make", make, "--build", "game.so"]

    def run(self, *flags: Any, code: int = OK, **options: str) -> Any:
        before = self.git("status", "--branch", "--porcelain=2", "--untracked-files=no")
        done = run(*self.command(**options), *flags, env=self.env, cwd=self.folder, code=code)
        assert self.git("status", "--branch", "--porcelain=2", "--untracked-files=no") == before
        return done

    def bisect(self, *flags: Any, code: int = OK, **options: str) -> dict[str, Any]:
        return json.loads(self.run("--json", *flags, code=code, **options).stdout)


def column(report: dict[str, Any], key: str) -> dict[str, Any]:
    return {row["subject"]: row[key] for row in report["tried"]}


def answer(report: dict[str, Any]) -> tuple[str, str, list[str]]:
    return report["first_bad"]["subject"], report["symptom"], report["caveats"]


@pytest.mark.parametrize("place", [1, 6, 10])
def test_it_halves_ten_commits_by_grafts(tmp_path: Path, place: int) -> None:
    edits: list[Edit] = [(), (), TUNING, (), (), (), (), (), ()]
    edits.insert(place - 1, BUG)
    project = Project(tmp_path, *edits).record()
    report = project.bisect(*project.check)
    assert answer(report) == (f"c{place}", "fails_check", [])
    assert report["first_bad"]["commit"] == project.git("rev-parse", f"c{place}")
    assert set(column(report, "method").values()) == {"graft"} and len(report["tried"]) <= 2 + 4


def test_its_text_gives_each_commits_evidence_and_it_keeps_a_detached_head(tmp_path: Path) -> None:
    project = Project(tmp_path, BUG, ()).record()
    project.git("checkout", "--detach", "c1")
    text = project.run(*project.check).stdout
    assert "first at step 170" in text and "The check passed" in text
    assert text.endswith(f"First bad commit: {project.git('rev-parse', 'c1')[:10]} c1 (Zoë)\n")


def test_commits_of_other_layouts_play_a_converted_world(tmp_path: Path) -> None:
    project = Project(tmp_path, (), BUG, TUNING, FIELD).record()
    report = project.bisect(*project.check)
    assert answer(report) == ("c2", "fails_check", [])
    assert [column(report, "method")[name] for name in ("c1", "c2", "c4")] == [
        "converted", "converted", "graft"]


def test_a_guilty_commit_that_changes_the_layout_is_sure_only_from_step_0(tmp_path: Path) -> None:
    project = Project(tmp_path, (), BUG + FIELD, ()).record()
    subject, _, (caveat,) = answer(project.bisect(*project.check))
    assert subject == "c2" and "cannot play from the same world" in caveat
    assert answer(project.bisect(*project.check, "--from", 0)) == ("c2", "fails_check", [])


def test_a_world_that_cannot_be_converted_is_played_from_step_0(tmp_path: Path) -> None:
    project = Project(tmp_path, BUG, ("long wind", "double wind", *TUNING)).record()
    report = project.bisect(*project.check)
    assert report["first_bad"]["subject"] == "c1"
    assert column(report, "method")["c1"] == "from_step_0"
    assert "may only miss the moment" in report["caveats"][0]


@pytest.mark.parametrize("flags", [(), ("--from", 0)], ids=["window", "session"])
def test_the_check_follows_a_renamed_field(tmp_path: Path, flags: tuple[Any, ...]) -> None:
    project = Project(tmp_path, BUG, (), ("damage", "harm")).record()
    check = *project.shop.check("expect(w.harm > 0)"), *flags
    assert "harm" in column(project.bisect(*check, code=INCONCLUSIVE), "reason")["c0"]
    report = project.bisect(*check, "--renamed", "World::harm=damage")
    assert answer(report) == ("c1", "fails_check", [])


def test_a_bug_in_set_up_needs_step_0_and_it_says_so(tmp_path: Path) -> None:
    project = Project(tmp_path, (), ("armour = 1", "armour = 6"), ()).record()
    report = project.bisect(*project.check, code=INCONCLUSIVE)
    assert report["first_bad"] is None and "--from 0" in report["reason"]
    assert answer(project.bisect(*project.check, "--from", 0)) == ("c2", "fails_check", [])


@pytest.mark.parametrize("raise_armour", [
    ("armour = 1", "armour = 2"), ("wind += 1;", "wind += 1; if (n == 30) armour += 1;")],
    ids=["set_up", "before_the_window"])
def test_a_commit_that_the_recorded_world_frames_is_not_named(tmp_path: Path,
                                                              raise_armour: Edit) -> None:
    project = Project(tmp_path, ("return 6;", "return hits == 3 ? 2 : 6;"), (), raise_armour,
                      ()).record()
    report = project.bisect(*project.check, code=INCONCLUSIVE)
    assert [one["subject"] for one in report["suspects"]] == ["c3", "c1"]
    assert answer(project.bisect(*project.check, "--from", 0)) == ("c3", "fails_check", [])
    subject, _, caveats = answer(project.bisect(*project.check, "--from", 150))
    assert subject == "c1" and "before 150 were not played" in caveats[-1]


def test_a_change_before_the_window_is_not_put_down_to_a_later_one(tmp_path: Path) -> None:
    project = Project(tmp_path, ("wind += 1;", "wind += 1; if (n == 30) armour += 1;"), (),
                      TUNING).record(0)
    report = project.bisect(code=INCONCLUSIVE)
    assert [one["subject"] for one in report["suspects"]] == ["c1", "c3"]


def test_a_commit_that_only_tunes_an_older_bug_into_play_is_not_named(tmp_path: Path) -> None:
    project = Project(tmp_path, ("return 6;", "return hits == 6 ? 1 : 6;"),
                      ("++hits", "hits += 2")).record()
    assert " c2 (Zoë)" not in project.run(*project.check, code=INCONCLUSIVE).stdout


def test_the_ends_may_be_named_from_head(tmp_path: Path) -> None:
    project = Project(tmp_path, (), BUG, (), ()).record()
    assert answer(project.bisect(*project.check, good="HEAD~4", bad="HEAD"))[0] == "c2"


@pytest.mark.parametrize("older, code", [("__builtin_trap()", OK),
                                         ("*(volatile int*)8 = 1", INCONCLUSIVE)])
def test_an_older_crash_counts_only_if_it_is_of_that_kind(tmp_path: Path, older: str,
                                                          code: int) -> None:
    project = Project(tmp_path, ("wind += 1;", f"if (actions.size() && n % 10) {older};"),
                      ("return 6;", "if (hits == 4) *(volatile int*)8 = 1; return 6;"))
    project.record(crashes=True).run(code=code)


def test_the_older_commit_is_listed_with_it(tmp_path: Path) -> None:
    project = Project(tmp_path, (), ("return 6;", "return hits == 6 ? 1 : 6;"), (), FIELD, (),
                      ("++hits", "hits += 2"), ()).record()
    report = project.bisect(*project.check, code=INCONCLUSIVE)
    assert [one["subject"] for one in report["suspects"]] == ["c2", "c6"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
def test_nor_is_it_named_if_no_other_play_reaches_that_bug(tmp_path: Path) -> None:
    project = Project(tmp_path, ("return 6;", "return hits == 3000000 ? 1 : 6;"),
                      ("++hits", "hits += 1000000")).record()
    done = run(*project.command(), *project.check, env=project.env, cwd=project.folder, code=None)
    assert " c2 (Zoë)" not in done.stdout


def test_a_bug_that_comes_after_such_a_tuning_is_named(tmp_path: Path) -> None:
    project = Project(tmp_path, ("++hits", "hits += 2"),
                      ("return 6;", "return hits == 6 ? 1 : 6;")).record()
    assert answer(project.bisect(*project.check))[0] == "c2"


def test_an_older_bug_before_the_window_casts_no_doubt(tmp_path: Path) -> None:
    project = Project(tmp_path, ("- armour;", "- armour - 9 * (n == 20);",
                                 "wind += 1;", "wind += 1; if (n == 30) damage = 5;"),
                      (), BUG, ()).record()
    assert answer(project.bisect(*project.check))[0] == "c3"


@pytest.mark.parametrize("is_checked_in_anew", [False, True])
def test_a_stale_generated_file_is_made_anew_for_each_commit(tmp_path: Path,
                                                             is_checked_in_anew: bool) -> None:
    project = Project(tmp_path)
    source, made = project.folder / "hit.txt", project.folder / "hit.h"
    for number, strength in enumerate([6, 1, 1, 1, 1, 1], 1):
        source.write_text(f"{strength}\n")
        made.write_text(f"6 // {number * is_checked_in_anew}\n")
        if is_checked_in_anew:
            source.write_text(f"{strength} // {number}\n")
        project.git("add", "hit.txt", "hit.h")
        project.commit(("return 6;", 'return\n#include "hit.h"\n;') if number == 1 else ())
    os.utime(made, (1, 1))
    refresh = "if [ hit.txt -nt hit.h ]; then cp hit.txt hit.h; fi"
    report = project.record(0).bisect(*project.check, good="c1", make=f"{refresh}; {MAKE}")
    assert answer(report)[0] == "c2"
    assert source.stat().st_mtime > made.stat().st_mtime


def test_the_edge_of_a_shallow_clone_is_not_named(tmp_path: Path) -> None:
    project = Project(tmp_path, ())
    project.git("checkout", "-b", "side", "c0")
    for edit in BUG, TUNING, ("int hits", "/**/ int hits"):
        project.commit(edit)
    project.git("checkout", "main")
    project.git("merge", "side", "-m", "merged")
    project.record()
    project.git("clone", "--depth=3", f"file://{project.folder}", "../shallow")
    project.folder = project.folder.parent / "shallow"
    report = project.bisect(*project.check, code=INCONCLUSIVE, good="main^")
    assert "--unshallow" in report["reason"]
    project.git("fetch", "--unshallow")
    assert project.bisect(*project.check, good="main^")["first_bad"]["subject"] == "c2"


@pytest.mark.parametrize("is_tracked_at_first", [True, False], ids=["refreshed", "added_later"])
def test_a_file_that_the_build_writes_stops_nothing(tmp_path: Path,
                                                    is_tracked_at_first: bool) -> None:
    project = Project(tmp_path)
    for edit in (), BUG, ():
        if is_tracked_at_first or len(project.sources) == 3:
            (project.folder / "items.h").write_text(f"// {len(project.sources)}")
            project.git("add", "items.h")
        project.commit(edit)
    (project.folder / "game.cpp").write_text("unsaved work")
    project.git("stash")
    stashes = project.git("stash", "list")
    done = project.record().run(*project.check, make=f"echo made > items.h && {MAKE}")
    assert " c2 (Zoë)" in done.stdout and project.git("stash", "list") == stashes
    assert project.git("show", done.stderr.split()[-1] + ":items.h") == "made"


def test_an_untracked_file_of_the_users_is_never_overwritten(tmp_path: Path) -> None:
    project = Project(tmp_path)
    notes = project.folder / "notes.txt"
    notes.write_text("old")
    project.git("add", "notes.txt")
    project.commit(())
    project.git("rm", "notes.txt")
    project.commit(BUG)
    notes.write_text("mine")
    project.record().run(*project.check, good="c1", code=COULD_NOT_RUN)
    assert notes.read_text() == "mine"


def test_a_submodule_is_put_back_on_its_branch(tmp_path: Path) -> None:
    engine, project = Project(tmp_path, (), ()), Project(tmp_path)
    project.git("-c", "protocol.file.allow=always", "submodule", "add", str(engine.folder),
                "engine")
    for version, edit in ("c0", ()), ("c1", BUG), ("main", ()):
        project.git("-C", "engine", "checkout", version)
        project.git("add", "engine")
        project.commit(edit)
    make = f"git submodule update && echo // >> engine/game.cpp && {MAKE}"
    assert answer(project.record().bisect(*project.check, good="c1", make=make))[0] == "c2"
    assert project.git("-C", "engine", "branch", "--show-current") == "main"


def test_a_crash_needs_no_check(tmp_path: Path) -> None:
    project = Project(tmp_path, TUNING, CRASH, ()).record(crashes=True)
    assert answer(project.bisect()) == ("c2", "stops", [])


@pytest.mark.parametrize("recorded, symptom", [(0, "differs"), (-1, "plays_as_recorded")])
def test_with_no_check_it_finds_where_play_changed(tmp_path: Path, recorded: int,
                                                   symptom: str) -> None:
    project = Project(tmp_path, (), TUNING, ()).record(recorded)
    assert answer(project.bisect()) == ("c2", symptom, [])


@pytest.mark.parametrize("trouble", [BREAK, CRASH], ids=["no_build", "another_bug"])
def test_it_goes_around_commits_that_cannot_be_judged(tmp_path: Path, trouble: Edit) -> None:
    project = Project(tmp_path, (), trouble, (), (), trouble[::-1], BUG).record()
    report = project.bisect(*project.check)
    assert answer(report) == ("c6", "fails_check", [])
    assert column(report, "outcome")["c3"] == "skipped"


def test_it_lists_the_suspects_that_skipped_commits_leave(tmp_path: Path) -> None:
    project = Project(tmp_path, (), BREAK, BUG, BREAK[::-1], ()).record()
    report = project.bisect(*project.check, code=INCONCLUSIVE)
    assert report["first_bad"] is None
    assert sorted(one["subject"] for one in report["suspects"]) == ["c2", "c3", "c4"]


def test_a_check_that_never_applies_makes_no_commit_good(tmp_path: Path) -> None:
    project = Project(tmp_path, BUG).record()
    check = project.shop.check("if w.damage == 0 then expect(false) end")
    assert column(project.bisect(*check, code=INCONCLUSIVE), "outcome")["c0"] == "skipped"


def test_passes_before_a_converted_commit_departs_make_it_no_good(tmp_path: Path) -> None:
    project = Project(tmp_path, BUG + FIELD).record()
    check = project.shop.check("if step.number < 160 or w.damage == 0 then "
                               "expect(w.damage > 0) end")
    report = project.bisect(*check, code=INCONCLUSIVE)
    assert [column(report, key)["c0"] for key in ("method", "outcome")] == ["converted", "skipped"]


def test_it_looks_inside_a_merged_branch(tmp_path: Path) -> None:
    project = Project(tmp_path, (), ())
    project.git("checkout", "-b", "side", "c0")
    project.commit(BUG)
    project.commit(TUNING)
    project.git("checkout", "main")
    project.git("merge", "side", "-m", "merged")
    assert answer(project.record().bisect(*project.check)) == ("c3", "fails_check", [])


def test_ends_that_the_mark_does_not_tell_apart_name_no_commit(tmp_path: Path) -> None:
    project = Project(tmp_path, (), BUG, TUNING).record()
    for options, reason in [({"bad": "c1"}, "does not show the bug"), ({"good": "c2"}, "bad too"),
                            ({"make": "true"}, "the same library")]:
        assert reason in project.bisect(*project.check, code=INCONCLUSIVE, **options)["reason"]
    late = project.bisect(*project.check, "--from", 175, code=INCONCLUSIVE)
    assert "already fails in the recorded world of step 175" in late["reason"]
    done = project.run(code=INCONCLUSIVE, make="echo no compiler; exit 7")
    assert "no compiler" in done.stderr and "--make exited with code 7" in done.stdout


def test_a_slip_is_refused_before_anything_is_built(tmp_path: Path) -> None:
    project = Project(tmp_path, BUG).record()
    for flags, options, complaint in [
            ([], {"good": "--all"}, "no commit '--all'"), ([], {"good": "c1"}, "ancestor"),
            ([], {"good": "c1", "bad": "c0"}, "ancestor"), (["--renamed", "harm"], {}, "harm"),
            (project.shop.check("expect("), {}, "could not be loaded")]:
        assert complaint in project.run(*flags, code=COULD_NOT_RUN, **options).stderr
    (project.folder / "game.cpp").write_text("unsaved work")
    assert "stash" in project.run(code=REFUSED).stderr
    assert (project.folder / "game.cpp").read_text() == "unsaved work"
    assert not (project.folder / "game.so").exists()


def test_a_signal_ends_the_build_and_puts_the_branch_back(tmp_path: Path) -> None:
    project = Project(tmp_path, BUG).record()
    with subprocess.Popen(project.command(make="touch building; sleep 600"), env=project.env,
                          cwd=project.folder) as bisect:
        try:
            wait_until((project.folder / "building").exists, "it builds")
        finally:
            bisect.terminate()
    assert bisect.returncode == COULD_NOT_RUN
    assert project.git("branch", "--show-current") == "main"


def test_a_hang_up_that_comes_twice_puts_the_branch_back(tmp_path: Path) -> None:
    project = Project(tmp_path, BUG).record()
    make = "trap 'kill -HUP $PPID; exit' TERM; kill -HUP $PPID; sleep 600 & wait"
    project.run(make=make, code=COULD_NOT_RUN)


def test_a_kill_puts_the_branch_back(tmp_path: Path) -> None:
    Project(tmp_path, BUG).record().run(make="kill -KILL $PPID", code=-signal.SIGKILL)
