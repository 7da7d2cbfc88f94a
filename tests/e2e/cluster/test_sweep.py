"""`sweep` finds exactly the planted incidents, whatever fails, or names what it could not see."""
import contextlib
import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from duel import record_in
from harness import CHECK_FAILED, COULD_NOT_RUN, INCONCLUSIVE, OK, Cluster, wait_until
from workshop import INPUT, Workshop, mark_in, world

STEPS = 5399  # Three pieces, which start at steps 0, 1800 and 3600.
GAME = world("""enum class Phase { kEven, kOdd } phase = Phase::kEven;
                bool broken = false; int count = 0;""",
             "broken ^= !actions.empty(); count = n; phase = Phase(n % 2);")
PLANTED = [[(1, 1), (1790, 1810), (3599, 3599)], [], [(1800, 1800), (2000, 4000), (5398, 5398)],
           [(1780, 1780), (1810, 1810), (1841, 1841)]]


def wait_for_steps(cluster, sessions, last):
    def has_all():
        listed = cluster.json("sessions", "--limit=0")["sessions"]
        return sessions == sum(kept[0]["first"] == 0 and kept[-1]["last"] >= last
                               for each in listed if (kept := each["kept"]))
    wait_until(has_all, "every step is listed")


def wait_for_workers(cluster):
    wait_until(lambda: len(cluster.json("status")["workers"]) == len(cluster.workers), "all are up")


def ranges(entries):
    return sorted((each["session"], each["first_step"], each["last_step"]) for each in entries)


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    return Workshop(tmp_path_factory.mktemp("shop"))


@pytest.fixture(scope="module")
def studio(shop, tmp_path_factory):
    cluster = Cluster(tmp_path_factory.mktemp("cluster"), recorders=3, gateways=1, workers=2)
    try:
        cluster.start()
        game, sessions = shop.build(GAME), []
        for planted in PLANTED:
            flips = [(n, INPUT, 1, "flip") for first, last in planted for n in (first, last + 1)]
            sessions.append(cluster.json("show", mark_in(cluster, game, STEPS, flips))["session"])
        wait_for_steps(cluster, len(PLANTED), STEPS)
        wait_for_workers(cluster)
        yield cluster, sessions
    finally:
        cluster.close()


@pytest.mark.parametrize("where, work", [([], (12, 0)), (["--here"], (12, 12)),
                                         (["--jobs=1"], (8, 0))])
def test_it_finds_the_planted_incidents_across_pieces(shop, studio, where, work):
    cluster, (one, _, three, four) = studio
    check = shop.check("expect(not w.broken, 'broken at %d', step.number)")
    found = cluster.json("sweep", *check, *where, code=CHECK_FAILED)
    assert ranges(found["incidents"]) == sorted(
        [(one, *steps) for steps in PLANTED[0]] + [(three, *steps) for steps in PLANTED[2]]
        + [(four, 1780, 1810), (four, 1841, 1841)])
    assert all(each["message"] == f"broken at {each['first_step']}" for each in found["incidents"])
    assert sum(each["failing_steps"] for each in found["incidents"]) == \
        sum(last - first + 1 for room in PLANTED for first, last in room)
    assert found["complete"] and found["verdict"] == "found"
    assert [(each["covered"], each["exercised"]) for each in found["sessions"]] == \
        [([[0, STEPS]], STEPS + 1)] * 4
    assert (found["work"]["pieces"], found["work"]["played_here"]) == work
    assert cluster.json("find", three, "--from=0", "--to", STEPS, *check,
                        code=CHECK_FAILED)["step"] == 1800


@pytest.mark.parametrize("before, body, step, pieces", [
    ("local last", "expect(last ~= 1799) last = w.count", 1800, 3),
    ("local t = {} t.t = t", "expect(t[1] ~= 3599) t[1], t.phase = w.count, w.phase", 3600, 3),
    ("local seen = 0", "expect(seen ~= 1900) seen = seen + 1", 1900, 4),
    ("", "if w.count == 9 then t = {9} end expect(w.count ~= 4000 or t[1] ~= 9)", 4000, 4),
    ("", "if w.count == 0 then t = {4000} end expect(w.count ~= t[1])", 4000, 4),
    ("local f = function() return -1 end",
     "if w.count == 9 then f = function() return 4000 end end expect(w.count ~= f())", 4000, 4),
    ("local f = math.min",
     "if w.count == 9 then f = math.max end expect(w.count ~= f(-1, 4000))", 4000, 4),
    ("", "math.random() expect(w.count ~= 4000)", 4000, 4),
    ("", "kept = w expect(w.count ~= 4000)", 4000, 4)])
def test_a_check_remembers_as_in_one_play(shop, studio, before, body, step, pieces):
    cluster, (_, session, *_) = studio
    found = cluster.json("sweep", "--session", session[:8], *shop.check(body, before),
                         code=CHECK_FAILED)
    assert ranges(found["incidents"]) == [(session, step, step)] and found["complete"]
    assert found["work"]["pieces"] == pieces


def test_only_a_check_that_saw_everything_passes(shop, studio):
    cluster, sessions = studio
    assert cluster.json("sweep", *shop.check("expect(true)"))["verdict"] == "not_found"
    assert "never exercised" in cluster.tickrec("sweep", *shop.check(""), code=CHECK_FAILED).stdout
    misspelt = shop.check("expect(w.count < 70 or w.borken)")
    found = cluster.json("sweep", *misspelt, code=INCONCLUSIVE)
    assert ranges(found["uncovered"]) == sorted((session, 70, STEPS) for session in sessions)
    said = cluster.tickrec("sweep", *misspelt, code=INCONCLUSIVE).stdout
    assert f"Not covered: steps 70 to {STEPS}" in said and "borken" in said
    assert "check.lua:3" in cluster.tickrec("sweep", *shop.check("if ?"), code=COULD_NOT_RUN).stderr


def test_filters_choose_sessions(shop, studio):
    cluster, _ = studio
    sweep = "sweep", *shop.check("expect(true)")
    build = cluster.json(*sweep, "--game=game", "--newer-than=1d")["sessions"][0]["build"]
    assert len(cluster.json(*sweep, "--build", build[:8].upper(), "--text=gam")["sessions"]) == 4
    for flag in ["--game=gam", "--room=x", "--map=x", "--text=zzz", "--newer-than=1ms",
                 f"--build={build}0"]:
        assert "no session matches" in cluster.tickrec(*sweep, flag, code=COULD_NOT_RUN).stderr


def test_marks_show_the_incidents_and_are_made_once(shop, studio):
    cluster, _ = studio
    check = shop.check("expect(not w.broken)")
    first = cluster.json("sweep", *check, "--mark", "--most-marks=3", code=CHECK_FAILED)
    marked = [each for each in first["incidents"] if each["mark"]]
    assert sorted(each["first_step"] for each in marked) == [1, 1780, 1800]
    second = cluster.json("sweep", *check, "--mark", code=CHECK_FAILED)
    assert second["marks_made"] == 5 and all(each in second["incidents"] for each in marked)
    assert "Made 0 new" in cluster.tickrec("sweep", *check, "--mark", code=CHECK_FAILED).stdout
    assert len(cluster.json("marks", "--tag=sweep")["marks"]) == 8
    for each in second["incidents"]:
        assert cluster.json("show", each["mark"])["step"] == each["first_step"]
        cluster.tickrec("rerun", each["mark"], *check, code=CHECK_FAILED)


def catch_playing(workers):
    """One of them whose play is now frozen before its answer, or None."""
    for worker in workers:
        with contextlib.suppress(OSError):
            for pid in worker.children():
                if Path(f"/proc/{pid}/cmdline").read_bytes().endswith(b"\0play\0"):
                    os.kill(pid, signal.SIGSTOP)
                    stat = Path(f"/proc/{pid}/stat")
                    wait_until(lambda: stat.read_text().rpartition(") ")[2][0] in "TZX", "it stops")
                    # It answers only after its game's process is gone.
                    if any(map(Path.read_text, Path(f"/proc/{pid}").glob("task/*/children"))):
                        return worker
                    os.kill(pid, signal.SIGCONT)


@pytest.mark.parametrize("fault, victims", [("kill", 2), ("freeze", 1), ("kill", 3)])
def test_lost_workers_change_nothing(shop, make_cluster, fault, victims):
    cluster = make_cluster(recorders=3, gateways=1, workers=3)
    rooms = [cluster.room("--steps=3599", "--unpaced", "--step-cpu-ms=0.5") for _ in range(3)]
    assert [room.wait() for room in rooms] == [0] * 3
    wait_for_steps(cluster, 3, 3599)
    wait_for_workers(cluster)
    check, all_are_hit = shop.check("expect(step.number % 1795 > 9)"), threading.Event()

    def keep_sweeping():
        while not all_are_hit.is_set():
            yield cluster.json("sweep", *check, "--jobs=2", code=CHECK_FAILED)

    with ThreadPoolExecutor(1) as pool:
        sweeps, alive = pool.submit(list, keep_sweeping()), list(cluster.workers)
        try:
            for _ in range(victims):
                victim = wait_until(lambda: catch_playing(alive), "one plays")
                victim.kill() if fault == "kill" else victim.signal(signal.SIGSTOP)
                alive.remove(victim)
        finally:
            all_are_hit.set()
    for found in sweeps.result():
        assert ranges(found["incidents"]) == sorted(
            (each["session"], first, first + 9) for each in found["sessions"]
            for first in (0, 1795, 3590))
        assert [each["exercised"] for each in found["sessions"]] == [3600] * 3 and found["complete"]
    assert sum(found["work"]["retries"] for found in sweeps.result()) > 0


def test_gaps_unhashed_steps_and_crashes_are_told_apart(shop, make_cluster):
    cluster = make_cluster(recorders=3, gateways=1)
    cluster.spawn("synthetic-room-hooks", "--steps=400", "--unpaced", "--crash-at=400",
                  "--checkpoint-steps=50", "--lose-log-at=120", "--lose-hash-at=20,21").wait()
    wait_for_steps(cluster, 1, 399)
    found = cluster.json("sweep", *shop.check("expect(step.number % 379 ~= 20)"), code=CHECK_FAILED)
    [session] = found["sessions"]
    assert [each["first_step"] for each in found["incidents"]] == [20, 399] and found["complete"]
    assert session["covered"][0] == [0, 119] and session["not_kept"][0][0] == 120
    assert session["unverified"][0][0] == 20


def test_steps_after_a_divergence_are_not_judged(shop, make_cluster):
    cluster = make_cluster(recorders=3, gateways=1)
    mark = record_in(cluster, "nondeterministic").mark
    wait_until(lambda: cluster.tickrec("show", mark, code=None).returncode == OK, "it is listed")
    wait_for_steps(cluster, 1, cluster.json("show", mark)["step"])
    found = cluster.json("sweep", *shop.check("expect(false)"), code=None)
    [uncovered], [session] = found["uncovered"], found["sessions"]
    assert "not deterministic" in uncovered["why"] and not found["complete"]
    assert uncovered["first_step"] == 120 and session["covered"][0] == [0, 119]
    # A piece that starts from a later checkpoint plays as the room did, and counts.
    assert all(first > uncovered["last_step"] for first, _ in session["covered"][1:])
    assert [steps for _, *steps in ranges(found["incidents"])] == session["covered"]


def test_an_end_that_is_not_kept_is_named(shop, make_cluster):
    cluster = make_cluster(recorders=3, gateways=1)
    assert cluster.spawn("synthetic-room-hooks", "--steps=100", "--unpaced",
                         "--lose-log-at=100").wait() == 0
    wait_until(lambda: [each for each in cluster.json("sessions")["sessions"] if each["kept"]
                        and not each["live"] and each["report"]["steps"] == 100], "it has ended")
    wait_for_steps(cluster, 1, 99)
    [session] = cluster.json("sweep", *shop.check("expect(true)"))["sessions"]
    assert (session["covered"], session["not_kept"]) == ([[0, 99]], [[100, 100]])


def test_steps_on_silent_recorders_are_named(shop, make_cluster):
    cluster = make_cluster(recorders=3, gateways=1)
    assert cluster.room("--steps=100", "--unpaced").wait() == 0
    wait_for_steps(cluster, 1, 100)
    for recorder in cluster.recorders:
        recorder.kill()
    found = cluster.json("sweep", *shop.check("expect(false)"), code=INCONCLUSIVE)
    assert [steps for _, *steps in ranges(found["uncovered"])] == [[0, 100]]


def test_a_rebased_mark_is_no_room(make_cluster, tmp_path):
    cluster, shop = make_cluster(recorders=3, gateways=1), Workshop(tmp_path)
    source = world("int hp = 100;", "if (n == 80) hp -= 200;")
    game, later = shop.build_all(source, source.replace("int hp", "int mana = 0; int hp"))
    mark, check = mark_in(cluster, game, 100, lead=50), shop.check("expect(w.hp > 0)")
    cluster.tickrec("rebase", mark, "--build", later, *check)
    wait_until(lambda: len(cluster.json("marks")["marks"]) == 2, "both are listed")
    said = cluster.tickrec("sweep", *check, "--json", code=CHECK_FAILED).stdout
    assert [each["id"] for each in cluster.json("marks")["marks"] if each["session"] in said] == [
        mark]
