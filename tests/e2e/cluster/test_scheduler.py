"""`rerun --workers` and `prove --workers` answer as the commands do alone, whatever fails."""
import json
import os
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from access import connect, issue
from duel import DAMAGE_CHECK, build, record_in
from harness import CHECK_FAILED, COULD_NOT_RUN, DIFFERS, run, wait_until
from test_spread_verdicts import on_one_core
from wire import ANSWERED, DENIED, message, varint
from workshop import INPUT, Workshop, edited, mark_in, world

OLD_BUILD = os.environ.get("TICKREC_TEST_OLD_BUILD")


def findings(report):
    return {key: value for key, value in report.items()
            if key not in ("times_ms", "pieces", "spare_plays", "abandoned_ms",
                           "ledger_confirmed")}


def long_mark(cluster, steps=900):
    """Its window takes some seconds to play."""
    room = cluster.room(f"--steps={steps}", f"--mark={steps}", "--unpaced", "--step-cpu-ms=6")
    assert room.wait() == 0
    return room.events("answer")[0]["mark"]


def plays_of(worker):
    try:
        return [pid for pid in worker.children()
                if Path(f"/proc/{pid}/cmdline").read_bytes().endswith(b"\0play\0")]
    except OSError:
        return []


def has_a_play(worker):
    return bool(plays_of(worker))


def in_pieces(cluster, *command, code=0):
    def split():
        report = cluster.json(*command, "--workers", "--cold", code=code)
        return len(report.get("pieces", [])) > 1 and report
    return wait_until(split, "several workers answer their probes")


def test_verdicts_checks_and_proofs_are_the_commands_own(make_cluster, tmp_path):
    cluster = make_cluster(recorders=3, gateways=1, workers=2)
    mark, restless = record_in(cluster).mark, record_in(cluster, "nondeterministic").mark
    (tmp_path / "check.lua").write_text(DAMAGE_CHECK)
    check, fixed = ["--check", tmp_path / "check.lua"], ["--build", build("fixed")]
    for code, *command in [(0, "rerun", mark, "--hashes", "--full-hash"),
                           (DIFFERS, "rerun", mark, *fixed), (CHECK_FAILED, "rerun", mark, *check),
                           (0, "prove", mark, *fixed, *check),
                           (0, "prove", mark, *fixed, *check, "--jobs=1"),
                           (CHECK_FAILED, "prove", mark, "--build", build("crashing"), *check,
                            "--jobs=1")]:
        there = cluster.json(*command, "--workers", code=code)
        assert there["pieces"] and findings(there) == findings(cluster.json(*command, code=code))
    assert cluster.json("rerun", restless, "--workers", code=DIFFERS)["verdict"] == "diverged"
    assert cluster.tickrec("rerun", mark, "--workers").stdout == \
        cluster.tickrec("rerun", mark).stdout


@pytest.mark.parametrize("field", ["", "int added = 0;"], ids=["graft", "own_world"])
@pytest.mark.parametrize("cure, verdict", [("0", "proved"), ("hits < 5 ? 0 : -5", "inconclusive")])
def test_a_spread_proof_is_the_same_though_a_worker_dies(make_cluster, tmp_path, cure, verdict,
                                                         field):
    cluster, shop = make_cluster(recorders=3, gateways=1, workers=3), Workshop(tmp_path)
    game = world("int hits = 0, damage = 0;", """damage = actions.empty() ? 0 : (++hits, -5);
        for (volatile int work = 0; work < 50'000; work = work + 1) {}""")
    original, patch = shop.build_all(game, edited(game, "-5", cure, "int hits", field + "int hits"))
    mark = mark_in(cluster, original, 900, [(800, INPUT, 1, "hit")])
    command = "prove", mark, "--build", patch, *shop.check("expect(w.damage >= 0)")
    alone = cluster.json(*command, code=None)

    def spread():
        asked = on_one_core(cluster, *command, code=None)
        wait_until(lambda: asked.done() or any(map(has_a_play, cluster.workers)), "one plays")
        victim = max(cluster.workers, key=has_a_play)
        had_a_play = has_a_play(victim)
        victim.kill()
        there = asked.result()
        assert there["verdict"] == verdict and findings(there) == findings(alone)
        victim.start()
        return had_a_play and sum(piece["worker"] != "here" for piece in there["pieces"]) > 1
    wait_until(spread, "workers have been quicker than the command's one core")


def test_it_needs_no_gateway_and_does_without_workers(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1)
    mark = record_in(cluster).mark
    cluster.gateways[0].kill()
    assert "no worker is up" in cluster.tickrec("rerun", mark, "--workers").stderr
    worker = cluster.add("worker").start()
    wait_until(lambda: cluster.json("rerun", mark, "--workers").get("pieces"), "a worker plays")
    worker.kill()
    assert "played here" in cluster.tickrec("rerun", mark, "--workers").stderr


@pytest.mark.parametrize("more", [[], ["--dirty-pattern=scattered"], ["--lose-hash-at=100,101"]])
def test_a_window_is_split_over_workers_and_has_the_live_rooms_hashes(make_cluster, more):
    cluster = make_cluster(recorders=3, gateways=1, workers=3)
    room = cluster.spawn("synthetic-room-hooks", "--steps=900", "--mark=600,900", "--unpaced",
                         "--lead-steps=300", "--step-cpu-ms=3", *more)
    assert room.wait() == 0
    command = "rerun", room.events("answer")[-1]["mark"], "--from=0", "--to=900", "--hashes"
    report = in_pieces(cluster, *command)
    cuts = [piece["first_step"] for piece in report["pieces"]] + [900]
    assert [0] + [piece["last_step"] for piece in report["pieces"]] == cuts
    assert all(step["hash"] in (None, report["hashes"][step["step"]])
               for step in room.events("step"))
    assert findings(report) == findings(cluster.json(*command, "--jobs=1"))
    assert len(cluster.json(*command, "--workers", "--jobs=1").get("pieces", [])) <= 1


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP])
def test_the_piece_of_a_lost_or_frozen_worker_starts_again(make_cluster, number):
    cluster = make_cluster(recorders=3, gateways=1, workers=2)
    mark = long_mark(cluster)
    with ThreadPoolExecutor(1) as pool:
        asked = pool.submit(cluster.json, "rerun", mark, "--workers", "--hashes")
        [victim, *_] = wait_until(lambda: list(filter(has_a_play, cluster.workers)), "one plays")
        victim.signal(number)
        there = asked.result()
    assert any(piece["tries"] > 1 for piece in there["pieces"]), json.dumps(there["pieces"])
    assert findings(there) == findings(cluster.json("rerun", mark, "--hashes", "--jobs", 1))


def test_a_play_that_stands_still_is_replaced_though_its_worker_answers(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1, workers=2)
    mark = long_mark(cluster, 300)
    wait_until(lambda: cluster.json("rerun", mark, "--workers", "--step=1").get("pieces"),
               "a worker plays")
    wait_until(lambda: not any(map(has_a_play, cluster.workers)), "they have ended")
    with ThreadPoolExecutor(1) as pool:
        asked = pool.submit(cluster.json, "rerun", mark, "--workers", "--hashes", "--jobs=1")
        [[stuck], *_] = wait_until(lambda: list(filter(None, map(plays_of, cluster.workers))),
                                   "one plays")
        os.kill(int(stuck), signal.SIGSTOP)
        there = asked.result()
    assert there["pieces"]
    assert findings(there) == findings(cluster.json("rerun", mark, "--hashes", "--jobs=1"))
    wait_until(lambda: not any(map(has_a_play, cluster.workers)), "it has been withdrawn")


def test_segments_may_end_in_a_crash_or_a_full_hash(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1, workers=3)
    room = cluster.spawn("synthetic-room-hooks", "--steps=900", "--mark=600", "--crash-at=880",
                         "--unpaced", "--lead-steps=300", "--step-cpu-ms=3")
    room.wait()
    crash = wait_until(lambda: [mark["id"] for mark in cluster.json("marks")["marks"]
                                if mark["origin"] == "crash"], "the crash is marked")[0]
    for words in [], ["--to=879", "--full-hash"]:
        command = "rerun", crash, "--from=0", "--hashes", *words
        assert findings(in_pieces(cluster, *command, code=None)) == \
            findings(cluster.json(*command, "--jobs=1", code=None))


def test_a_later_segment_that_diverges_gives_the_commands_own_verdict(make_cluster, tmp_path):
    cluster = make_cluster(recorders=3, gateways=1, workers=3)
    game = world("int luck = 0;", """if (n == 850) luck = unrecorded_number();
        for (volatile int work = 0; work < 500'000; work = work + 1) {}""",
                 "int unrecorded_number() { tickrec::OutsideWorld outside; return getpid(); }",
                 ["unistd.h"])
    mark = mark_in(cluster, Workshop(tmp_path).build(game), 900)
    in_pieces(cluster, "rerun", mark, "--from=0", "--to=849")
    there, here = (cluster.json("rerun", mark, "--from=0", word, code=DIFFERS)
                   for word in ("--workers", "--jobs=1"))
    assert there["pieces"] and there["verdict"] == "diverged"
    assert findings(there) == findings(here)


@pytest.mark.skipif(not OLD_BUILD, reason="TICKREC_TEST_OLD_BUILD is not set")
def test_commands_and_workers_of_the_last_release_work_with_new_ones(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1, workers=2)
    old = Path(OLD_BUILD) / "bin" / "tickrec"
    command = "rerun", long_mark(cluster, 150), "--hashes"
    hashes = cluster.json(*command)["hashes"]

    def asked_by_old():
        report = json.loads(run(old, *command, "--workers", "--json", env=cluster.env).stdout)
        return report.get("pieces") and report
    assert wait_until(asked_by_old, "a new worker plays")["hashes"] == hashes

    for worker in cluster.workers:
        worker.stop()
        worker.arguments[0] = str(old)
        worker.start()
        assert cluster.json(*command, "--workers")["hashes"] == hashes
    assert wait_until(asked_by_old, "an old worker plays")["hashes"] == hashes


def test_a_later_piece_gives_up_rather_than_catch_up(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1, workers=1)
    report = cluster.json("rerun", record_in(cluster).mark, "--from=151", "--to=160")
    assert report["checkpoint_step"] < 151
    token = issue(cluster, "engineer")["token"]

    def answer(follows_another):
        """src/rerun/remote/trial_request.proto has the fields."""
        numbers = {3: 1, 4: 151, 5: 200, 15: 10_000, 19: follows_another}
        play = message({2: bytes.fromhex(report["session"])})
        play += b"".join(varint(field << 3) + varint(value) for field, value in numbers.items())
        cause, text = connect(cluster.workers[0], token).call(
            "Query", {10: play, 11: token.encode()})
        assert cause == ANSWERED, text
        return text
    assert '"catch_up"' in answer(0) and '"catch_up"' not in answer(1)


def test_a_play_is_refused_anothers_token_and_options_that_cannot_work(make_cluster, tmp_path):
    cluster = make_cluster(recorders=3, gateways=1, workers=1)
    own, other = (issue(cluster, "engineer")["token"] for _ in range(2))
    caller = connect(cluster.workers[0], own)
    assert caller.call("Query", {10: b"\x18\x01", 11: other.encode()})[0] == DENIED
    for words in [("a.tickrec", "--workers"), ("abcd", "--cold"),
                  ("abcd", "--workers", "--game-output")]:
        assert "orkers" in cluster.tickrec("rerun", *words, code=COULD_NOT_RUN).stderr
