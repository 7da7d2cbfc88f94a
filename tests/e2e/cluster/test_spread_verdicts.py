"""Workers play a patch's intervals and proofs. The verdict is the same whatever befalls them."""
import os
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import BIN, DIFFERS, run, wait_until
from workshop import CUSTOM, INPUT, Workshop, checkpoints, edited, engine, mark_in, world

LAST = 3000
GAME = world("int steps = 0;", """++steps; /* more */
    for (volatile int work = 0; work < 600'000; work = work + 1) {}""")


@pytest.fixture
def case(make_cluster, tmp_path):
    cluster, shop = make_cluster(recorders=3, gateways=1, workers=3), Workshop(tmp_path)
    game, harmless, brief = shop.build_all(GAME, *(
        edited(GAME, "/* more */", f"steps += (n == {step}) - (n == {step + 1});")
        for step in (99_999, 1777)))
    return cluster, mark_in(cluster, game, LAST, checkpoints(500, LAST), lead=100), harmless, brief


def on_one_core(cluster, *command, code=0):
    """So that the command has a use for workers. A thread's cores are its own."""
    def ask():
        os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
        return cluster.json(*command, "--workers", "--cold", code=code)
    pool = ThreadPoolExecutor(1)
    asked = pool.submit(ask)
    pool.shutdown(wait=False)
    return asked


def has_a_play(worker):
    try:
        return any(Path(f"/proc/{pid}/cmdline").read_bytes().endswith(b"\0play\0")
                   for pid in worker.children())
    except OSError:
        return False


def test_the_verdict_is_the_same_on_workers(case):
    cluster, mark, harmless, brief = case

    def spread():
        report = on_one_core(cluster, "rerun", mark, "--build", harmless).result()
        assert (report["verdict"], report["confirmed"]) == ("identical", True)
        return any(piece["machine"].startswith("worker") for piece in report["pieces"])
    wait_until(spread, "a worker has had a free core")
    for command in "rerun", "batch":
        report = cluster.json(command, mark, "--build", brief, "--workers", code=DIFFERS)
        report = report["cases"][0]["report"] if command == "batch" else report
        assert report["first_difference"]["step"] == 1777


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP])
def test_no_interval_is_lost_with_its_worker(case, number):
    cluster, mark, _, brief = case

    def caught_playing():
        asked = on_one_core(cluster, "rerun", mark, "--build", brief, code=DIFFERS)
        wait_until(lambda: asked.done() or any(map(has_a_play, cluster.workers)), "one plays")
        return not asked.done() and asked
    asked = wait_until(caught_playing, "a worker has had a free core")
    for worker in cluster.workers:
        worker.process.send_signal(number)
    try:
        assert asked.result()["first_difference"]["step"] == 1777
    finally:
        for worker in cluster.workers:
            worker.kill()


WORK = "for (volatile int work = 0; work < 20'000; work = work + 1) {}"
CRASH = world("int hits = 0;", "if (!actions.empty() && ++hits) __builtin_trap();" + WORK)
STAYS = world("std::set<uint32_t> present; int slots = 0;", f"""
    for (const auto& action : actions) {{
      if (action.kind == {CUSTOM}) present.insert(action.client);
      if (action.kind != {CUSTOM + 1}) continue;
      if (++slots > 1 || !present.erase(action.client)) __builtin_trap();
    }} {WORK}""", headers=["set"])
FIX = "__builtin_trap()", "(void)0"
HIT = [(800, INPUT, 1, "hit")]
# A game, its fix, the recorded actions, and the fix's method.
PROOFS = {
    "graft": (CRASH, FIX, HIT, "graft"),
    "own_world": (CRASH, (*FIX, "int hits", "int added = 0, hits"), HIT, "from_step_0"),
    "engine": (engine("", "if (!actions.empty()) __builtin_trap();" + WORK),
               (*FIX, "struct World", "static volatile int made; struct World",
                "string_view) {}", "string_view) { made = 1; }"), HIT, "from_step_0"),
    # Its long plays are all played again, once the proof has learnt what a leave is.
    "own_leaves": (STAYS, ("> 1", "< 0"),
                   [(1, CUSTOM, 2, "-"), (100, INPUT, 2, "go"), (300, CUSTOM + 1, 2, "-"),
                    (600, CUSTOM, 1, "-"), (700, INPUT, 1, "go"), (800, CUSTOM + 1, 1, "-")],
                   "graft")}


def proof_in(cluster, shop, name):
    game, fix, actions, _ = PROOFS[name]
    original, patch = shop.build_all(game, edited(game, *fix),
                                     options=["--tickrec-own-memory"] * (name == "engine"))
    cluster.tickrec("import", shop.play(original, 900, actions, crashes=True))
    mark, = wait_until(lambda: cluster.json("marks")["marks"], "it is listed")
    return "prove", mark["id"], "--build", patch


def findings(report):
    return {key: value for key, value in report.items() if key not in (
        "times_ms", "pieces", "spare_plays", "abandoned_ms", "ledger_confirmed")}


@pytest.mark.parametrize("name", PROOFS)
def test_a_proof_that_workers_share_has_the_same_plays(make_cluster, tmp_path, name):
    cluster = make_cluster(recorders=3, gateways=1, workers=2)
    command = proof_in(cluster, Workshop(tmp_path), name)
    alone = cluster.json(*command)
    assert (alone["verdict"], alone["method"]) == ("proved", PROOFS[name][3])

    def spread():
        report = on_one_core(cluster, *command).result()
        assert findings(report) == findings(alone)
        return any(piece["worker"] != "here" for piece in report["pieces"])
    wait_until(spread, "a worker has been quicker than the command's one core")


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP])
def test_no_play_of_a_proof_is_lost_with_all_its_workers(make_cluster, tmp_path, number):
    cluster = make_cluster(recorders=3, gateways=1, workers=2)
    command = proof_in(cluster, Workshop(tmp_path), "graft")

    def caught_playing():
        asked = on_one_core(cluster, *command)
        wait_until(lambda: asked.done() or any(map(has_a_play, cluster.workers)), "one plays")
        return not asked.done() and asked
    asked = wait_until(caught_playing, "a worker has a share")
    for worker in cluster.workers:
        worker.process.send_signal(number)
    try:
        assert findings(asked.result()) == findings(cluster.json(*command))
    finally:
        for worker in cluster.workers:
            worker.kill()


def test_a_bisect_has_workers_play_too(make_cluster, tmp_path):
    cluster, shop = make_cluster(recorders=3, gateways=1, workers=2), Workshop(tmp_path)
    folder, game = shop.new_folder(), world("int damage = 1;", "/* bug */" + WORK)
    sources = game, game + "// tidy", edited(game, "/* bug */", "damage -= !actions.empty();")
    env = {**cluster.env, "GIT_CONFIG_GLOBAL": "/dev/null", "GIT_CONFIG_NOSYSTEM": "1"}
    run("git", "init", cwd=folder, env=env)
    for number, source in enumerate(sources):
        (folder / "game.cpp").write_text(source)
        run("git", "add", "game.cpp", cwd=folder, env=env)
        run("git", "-c", "user.name=Zoë", "-c", "user.email=zoe@studio.example", "commit", "-m",
            f"c{number}", cwd=folder, env=env)
    mark = mark_in(cluster, shop.build(sources[-1]), 900, HIT)
    command = ["taskset", "-c", max(os.sched_getaffinity(0)), BIN / "tickrec", "bisect", mark,
               "--good=HEAD~2", "--bad=HEAD", "--build=game.so", "--workers", "--make",
               f"{BIN / 'tickrec-cc'} g++ -std=c++20 -O1 -w game.cpp -o game.so",
               *shop.check("expect(w.damage > 0)")]

    def spread():
        with ThreadPoolExecutor(1) as pool:
            asked = pool.submit(run, *command, cwd=folder, env=env)
            seen = wait_until(lambda: asked.done() and "none" or
                              any(map(has_a_play, cluster.workers)), "one plays")
        assert asked.result().stdout.endswith(" c2 (Zoë)\n")
        return seen != "none"
    wait_until(spread, "a worker has had a share")
