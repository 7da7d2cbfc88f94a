"""Finding, marking, editing and releasing, by command."""
import pytest

from harness import COULD_NOT_RUN, REFUSED, wait_until
from recordings import Recorded, session_of, wait_until_kept


@pytest.fixture
def cluster(shared_cluster):
    return shared_cluster


def found(cluster, *arguments):
    return {mark["id"] for mark in cluster.json("marks", *arguments)["marks"]}


def test_a_press_is_listed_and_shown_through_every_gateway(cluster):
    room = Recorded(cluster, 400)
    for gateway in cluster.gateways:
        mark = cluster.json("show", room.marks[0][:8], "--gateways", gateway.listen)
        assert (mark["session"], mark["first_step"], mark["last_step"]) == (room.session, 310, 400)
        assert len({holder["machine"] for holder in mark["holders"]}) >= 3
    assert "steps 310 to 400" in cluster.tickrec("show", room.marks[0]).stdout
    assert cluster.json("show", room.session[:10])["kept"] == [{"first": 0, "last": 1500}]


def test_an_old_moment_is_marked_and_widened(cluster):
    room = Recorded(cluster)
    made = cluster.json("mark", room.session, "--step", 1000, "--before", "2s", "--tag", "bridge")
    assert (made["first_step"], made["last_step"], made["shortened"]) == (940, 1000, "")
    assert wait_until(lambda: found(cluster, "--tag", "bridge"), "it is listed") == {made["id"]}

    wider = cluster.json("mark", made["id"], "--before", "10min", "--after", "10min")
    assert (wider["id"], wider["first_step"], wider["last_step"]) == (made["id"], 0, 1500)
    wait_until(lambda: cluster.json("show", made["id"])["first_step"] == 0, "it is shown wider")
    assert "UTF-8" in cluster.tickrec("mark", room.session, "--note", "caf\udce9",
                                      code=COULD_NOT_RUN).stderr
    assert "5000" in cluster.tickrec("mark", room.session, "--step", 5000, code=REFUSED).stderr


def test_a_step_deep_in_a_wide_mark_starts_from_a_checkpoint_of_its_session(cluster):
    # An unpaced room can outrun its bases, but one is due within two minutes of its end.
    room = Recorded(cluster, 100, steps=20_000)
    assert cluster.json("mark", room.marks[0], "--after", "1h")["last_step"] == 20_000

    def start_of(target):
        step = cluster.json("rerun", target, "--step", 20_000)["checkpoint_step"]
        assert step > 10_000
        return step
    # Only one recorder has the nearest waypoint, and a look-up gives it 15 ms more than the first.
    wait_until(lambda: start_of(room.marks[0]) == start_of(room.session), "both have heard it")


def test_widening_keeps_the_old_window_and_the_marked_step(cluster):
    mark = cluster.json("mark", Recorded(cluster).session, "--step", 1000, "--before", "5s")["id"]
    wider = cluster.json("mark", mark, "--before", "1s", "--after", "10s")
    assert (wider["first_step"], wider["last_step"]) == (850, 1300)
    wait_until(lambda: cluster.json("rerun", mark)["last_step"] == 1300, "it re-runs wider")
    assert cluster.json("rerun", mark)["first_step"] == 850
    assert cluster.json("inspect", mark)["step"] == 1000


def test_a_window_whose_end_is_missing_is_called_shortened(cluster):
    torn = cluster.spawn("synthetic-room-hooks", "--steps", 500, "--unpaced", "--lose-log-at", 340)
    live = cluster.room()
    for room, step, kept in [(torn, 330, 500), (live, 10, 10)]:
        wait_until_kept(cluster, session_of(room), kept)
        made = cluster.json("mark", session_of(room), "--step", step, "--after", "10min")
        for answer in [made, cluster.json("mark", made["id"], "--after", "20min")]:
            assert f"breaks off after step {answer['last_step']}" in answer["shortened"]
            assert step <= answer["last_step"] < answer["asked"]["last"]
    live.stop()


def test_a_holder_is_named_as_status_prints_it(cluster):
    [mark] = Recorded(cluster, 100, steps=200).marks
    holder = cluster.json("show", mark)["holders"][0]
    for name in [holder["recorder"][:12], holder["address"], holder["machine"]]:
        assert found(cluster, "--id", mark, "--holder", name) == {mark}


def test_search_and_edits(cluster):
    fire, ice = Recorded(cluster, 100, 200, note="Lava is COLD"), Recorded(cluster, 100, note="ice")
    assert found(cluster, "cold", "lava") == set(fire.marks)
    assert found(cluster, "cold", "ice") == set()
    assert found(cluster, "--session", ice.session[:8], "--newer-than", "1h") == set(ice.marks)
    assert found(cluster, "--session", ice.session, "--older-than", "1h") == set()

    for gateway, owner in zip(cluster.gateways, ["first-owner", "second-owner"]):
        cluster.tickrec("edit", fire.marks[0], "--owner", owner, "--gateways", gateway.listen)
        for reader in cluster.gateways:
            wait_until(lambda: found(cluster, "--owner", owner, "--gateways", reader.listen)
                       == {fire.marks[0]}, "the edit is seen")
    usage = cluster.json("marks", "--usage", "--owner", "second-owner")["usage"]
    assert [(entry["owner"], entry["marks"]) for entry in usage] == [("second-owner", 1)]
    assert cluster.tickrec("marks", "--usage").stdout.startswith("OWNER OR TESTER")


@pytest.mark.parametrize("flag", ["--owner", "--status"])
def test_none_finds_a_fact_that_is_unset_or_was_set_to_none(cluster, flag):
    room = Recorded(cluster, 100, 150, 200)
    unset, set_to_none, other = room.marks
    cluster.tickrec("edit", set_to_none, flag, "none")
    cluster.tickrec("edit", other, flag, "ana")
    wait_until(lambda: found(cluster, "--session", room.session, flag, "none")
               == {unset, set_to_none}, "the edits are seen")


@pytest.mark.parametrize("command", ["marks", "sessions"])
def test_a_search_may_be_as_long_as_a_note(cluster, command):
    assert cluster.json(command, "a" * 4096)["total"] == 0
    assert "limit" in cluster.tickrec(command, "a" * 4097, code=COULD_NOT_RUN).stderr


def test_a_note_cannot_steer_the_terminal(cluster):
    room = Recorded(cluster, 50, steps=60, note="\x1b[2J<b>敵</b>\nsecond line")
    for arguments in [("marks", "敵"), ("show", room.marks[0])]:
        text = cluster.tickrec(*arguments).stdout
        assert "\x1b" not in text and "\nsecond" not in text and "<b>敵</b>" in text


def test_bulk_release_says_what_it_frees_asks_first_and_records_who(cluster):
    room = Recorded(cluster, 100, 101, 102, more=("--seed", 77, "--unique-percent", 100))
    one = cluster.json("release", room.marks[0], "--dry-run")["freed_bytes"]
    every = cluster.json("release", "--room", room.name, "--dry-run")["freed_bytes"]
    assert one < every / 10, "the marks share their checkpoint, so only all of them free it"

    assert "--yes" in cluster.tickrec("release", "--room", room.name, code=REFUSED, input="").stderr
    cluster.tickrec("release", "--room", "", "--yes", code=COULD_NOT_RUN)
    assert found(cluster, "--room", room.name) == set(room.marks)

    assert set(cluster.json("release", "--room", room.name, "--yes")["released"]) == set(room.marks)
    wait_until(lambda: not found(cluster, "--room", room.name), "the marks are gone")
    released = cluster.json("marks", "--room", room.name, "--state", "released")["marks"]
    assert [mark["released"]["by"] for mark in released] == ["operator"] * 3
    assert "released" in cluster.tickrec("mark", room.marks[0], code=COULD_NOT_RUN).stderr


def test_an_unknown_id_gets_a_clear_answer(cluster):
    assert "there is no mark" in cluster.tickrec("show", "0" * 19 + "1", code=COULD_NOT_RUN).stderr
    assert "not an id" in cluster.tickrec("show", "xyz", code=COULD_NOT_RUN).stderr


def test_the_start_of_a_sessions_id_will_do_while_a_recorder_is_down(make_cluster):
    cluster = make_cluster(gateways=1)
    start = Recorded(cluster, steps=200).session[:12]
    cluster.recorders[0].kill()
    wait_until(lambda: cluster.json("status")["silent_recorders"], "it is missed")
    assert cluster.json("rerun", start, "--step", 100)["verdict"] == "identical"
    assert cluster.json("clients", start, "--list")["screenshots"] == []
    assert "needs --step" in cluster.tickrec("rerun", start, code=COULD_NOT_RUN).stderr


def test_drain_moves_marks_away_and_says_when_to_stop(make_cluster):
    cluster = make_cluster(recorders=4)
    room = Recorded(cluster, 300)
    holder = cluster.json("show", room.marks[0])["holders"][0]["machine"]
    assert cluster.json("drain", holder)["safe_to_stop"]
    cluster.servers[holder].kill()

    others = {recorder.name for recorder in cluster.recorders} - {holder}
    for hold in cluster.json("show", room.marks[0])["holds"]:
        assert {copy["machine"] for copy in hold["holders"]} >= others
    assert "add a recorder" in cluster.tickrec("drain", others.pop(), code=REFUSED).stderr
