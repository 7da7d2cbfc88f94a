"""One mark of Ashfall's shield bug: its fixes, right and wrong, and a fresh server to replay it."""
import pytest

from ashfall import BUILDS, CHECKS, start_bots, start_room
from harness import CHECK_FAILED, DIFFERS, OK

STORM_STEP = 20 * 30
LEAD_S = 15


@pytest.fixture(scope="module")
def report(shared_cluster):
    """The answer to a bot's F8, with the session and the live hash of each step. The match is the
    same in every run."""
    match = shared_cluster.spawn("ashfall-match", BUILDS / "ashfall.so",
                                 f"first_storm_s={STORM_STEP // 30}", LEAD_S)
    assert match.wait() == 0, match.log.read_text()
    [answer] = match.events("answered")
    assert STORM_STEP < answer["step"] < STORM_STEP + LEAD_S * 30
    return {**answer, "hashes": hashes_of(match)}


def hashes_of(room):
    return {step["step"]: step["hash"] for step in room.events("step")}


def serve(cluster, report, how):
    return start_room(cluster, "--as-client", report["client"],
                      under=["tickrec", "rerun", report["mark"], *how, "--"],
                      TICKREC_CONFIG=str(cluster.config))


@pytest.mark.parametrize("patch, code", [("shield_fix", OK), ("shield_wrong_fix", CHECK_FAILED),
                                         ("limpet_fix", CHECK_FAILED)])
def test_only_the_right_fix_is_proved(shared_cluster, report, patch, code):
    proof = shared_cluster.json("prove", report["mark"], "--build", BUILDS / f"ashfall_{patch}.so",
                                "--check", CHECKS / "hits_hurt.lua",
                                code=code)
    assert proof["original"]["check"]["outcome"] == "failed"
    assert proof["patched"]["check"]["outcome"] == ("passed" if code == OK else "failed")


def test_the_fix_first_differs_in_a_shield_once_the_storm_has_come(shared_cluster, report):
    difference = shared_cluster.json("rerun", report["mark"], "--build",
                                     BUILDS / "ashfall_shield_fix.so",
                                     code=DIFFERS)["first_difference"]
    assert STORM_STEP <= difference["step"] < STORM_STEP + 30
    # A shell that lands in that very step changes more, so the shields are checked by themselves.
    shields = [field for field in difference["fields"] if field["path"].endswith(".shield_steps")]
    assert {(field["original"], field["patched"]) for field in shields} == {("65535", "0")}
    before = shared_cluster.tickrec("inspect", report["mark"], "--step", difference["step"] - 1,
                                    "enemies", "--limit", 1400).stdout
    assert "shield_steps: 65535" not in before


def test_a_watcher_sees_the_bug_again_through_the_testers_eyes(shared_cluster, report):
    steps = ["--from", report["step"] - 150, "--to", report["step"]]
    room = serve(shared_cluster, report, ["--serve", *steps])
    watcher = start_bots(shared_cluster, room, "--players", 1, "--complain", "combat")
    assert room.wait() == 0 and watcher.wait() == 0
    assert [press["step"] for press in watcher.events("pressed")] == [report["step"]]
    assert len(hashes_of(room)) == 151
    assert hashes_of(room).items() <= report["hashes"].items()


def test_visitors_play_on_from_the_mark_in_a_new_session(shared_cluster, report):
    room = serve(shared_cluster, report, ["--take-over"])
    bots = start_bots(shared_cluster, room, "--players", 32, "--until-marked")
    answer = bots.wait_for("answered")[0]
    assert bots.wait() == 0 and room.stop() == 0
    assert hashes_of(room)[report["step"]] == report["hashes"][report["step"]]
    assert report["client"] in {left["client"] for left in bots.events("left")}
    assert report["session"] in shared_cluster.tickrec("show", room.session).stdout
    assert shared_cluster.json("rerun", answer["mark"])["first_step"] == report["step"]
