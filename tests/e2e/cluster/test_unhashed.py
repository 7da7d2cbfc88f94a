"""An unhashed step narrows what a mark guarantees, but never what it opens (rule 9)."""
import pytest

from api_client import Client
from harness import INCONCLUSIVE, wait_until
from recordings import wait_until_kept
from test_worker import proof_of

FIRST, MARKED, END = 110, 200, 230
CASES = {  # The unhashed steps, and the steps that are still guaranteed.
    "just before the press": ([199], [200, 200]),
    "the pressed step": ([150, 200], [151, 199]),
    "the whole window": (list(range(FIRST, MARKED + 1)), [201, 200]),
}


def press(cluster, unhashed):
    room = cluster.spawn("synthetic-room-hooks", "--unpaced", "--players", 2, "--steps", END,
                         "--lead-steps", MARKED - FIRST, "--mark", MARKED,
                         "--lose-hash-at", ",".join(map(str, unhashed)))
    assert room.wait() == 0
    wait_until_kept(cluster, room.events("started")[0]["session"], END)
    return room.events("answer")[0]


def steps_in(ranges):
    return [step for first, last in ranges for step in range(first, last + 1)]


def expect_whole_window(cluster, target, unhashed):
    matched = max(set(range(FIRST, MARKED + 1)) - set(unhashed), default=None)
    code = 0 if matched else INCONCLUSIVE
    rerun = cluster.json("rerun", target, code=code)
    assert rerun["verdict"] == ("identical" if matched else "inconclusive")
    assert rerun["last_matched_step"] == matched
    assert cluster.tickrec("rerun", target, code=code).stdout.startswith(
        f"Identical: steps {FIRST} to {matched} " if matched else "Inconclusive")
    for report in (rerun, cluster.json("history", target, "steps")):
        assert (report["first_step"], report["last_step"]) == (FIRST, MARKED)
        assert steps_in(report["unverified_steps"]) == unhashed
    for command in ("inspect", "clients"):
        sight = cluster.json(command, target)
        assert (sight["step"], sight["verified"]) == (MARKED, MARKED not in unhashed)
        said = "Unverified" in cluster.tickrec(command, target).stdout
        assert said == (MARKED in unhashed)


@pytest.mark.parametrize("unhashed, guaranteed", CASES.values(), ids=CASES)
def test_a_mark_opens_whole_wherever_it_goes(shared_cluster, tmp_path, unhashed, guaranteed):
    cluster = shared_cluster
    answer = press(cluster, unhashed)
    assert answer["shortened"] == "unhashed"
    assert [answer["first_step"], answer["last_step"]] == guaranteed
    shown = cluster.json("show", answer["mark"])
    assert shown["window"] == {"first": FIRST, "last": MARKED}
    assert [shown["first_step"], shown["last_step"]] == guaranteed
    expect_whole_window(cluster, answer["mark"], unhashed)

    file = tmp_path / "mark.tickrec"
    cluster.tickrec("export", answer["mark"], "-o", file)
    expect_whole_window(cluster, file, unhashed)
    expect_whole_window(cluster, cluster.json("import", file)["mark"], unhashed)


def test_a_mark_widens_across_unhashed_steps_and_still_guarantees_its_own(shared_cluster):
    mark = press(shared_cluster, [100, 210])["mark"]
    widened = shared_cluster.json("mark", mark, "--before", "5s", "--after", "1s")
    assert widened["window"] == {"first": 50, "last": END}
    assert (widened["first_step"], widened["last_step"]) == (101, 209)
    wait_until(lambda: shared_cluster.json("rerun", mark)["first_step"] == 50, "it opens wider")
    assert shared_cluster.json("inspect", mark)["step"] == MARKED


def test_the_api_opens_the_whole_window_and_no_hash_is_no_proof(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1, workers=1)
    api, mark = Client(cluster), press(cluster, [150, MARKED])["mark"]
    report = api.json("GET", f"marks/{mark}/rerun/report")
    assert (report["first_step"], report["last_step"]) == (FIRST, MARKED)
    assert steps_in(report["unverified_steps"]) == [150, MARKED]
    sight = api.json("GET", f"marks/{mark}/rerun/inspect")
    assert (sight["step"], sight["verified"]) == (MARKED, False)
    timeline = api.json("GET", f"marks/{mark}/timeline")
    assert timeline["runnable"]["first"] <= FIRST and timeline["runnable"]["last"] >= MARKED
    assert [steps["first"] for steps in timeline["unhashed"]] == [150, MARKED]
    assert proof_of(cluster, mark)["proof"] == "verified"

    shown = proof_of(cluster, press(cluster, range(FIRST, MARKED + 1))["mark"])
    assert shown["proof"] == "failed" and "has no hash" in shown["facts"]["proof_detail"]
