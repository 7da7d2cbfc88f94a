"""A world with no heap_bytes() grows, in the live room and in every kind of re-run."""
import pytest

from duel import Desk, record_in
from harness import BUILD, CHECK_FAILED, DIFFERS, OK


def sprawler(variant):
    return BUILD / "tests" / "rerun" / f"sprawler_{variant}.so"


@pytest.fixture(scope="module")
def desk(tmp_path_factory):
    return Desk(tmp_path_factory.mktemp("desk"))


@pytest.fixture(scope="module")
def recorded(desk):
    return desk.record("", sprawler("original"))


def expect_live_hashes(report, recording):
    steps = range(report["first_step"], report["last_step"] + 1)
    assert report["verdict"] == "identical"
    assert report["hashes"] == [recording.hashes[step] for step in steps]
    assert report["full_hash"] == recording.hashes[steps[-1]]


@pytest.mark.parametrize("variant", ["original", "saver"])
@pytest.mark.parametrize("marks", ["on", "off"])
@pytest.mark.parametrize("first", [0, 149, 160])
def test_it_reruns_exactly_from_before_and_after_it_grew(tmp_path, variant, marks, first):
    desk = Desk(tmp_path)
    desk.env["TICKREC_WRITE_MARKS"] = marks
    recording = desk.record("", sprawler(variant))
    expect_live_hashes(
        desk.json("rerun", recording.file, "--from", first, "--hashes", "--full-hash"), recording)
    assert desk.json("rerun", recording.file, "--from", first)["verdict"] == "identical"


def test_a_world_that_has_grown_to_gigabytes_reruns(tmp_path):
    desk = Desk(tmp_path)
    recording = desk.record("vast", sprawler("original"))
    report = desk.json("rerun", recording.file, "--hashes", "--step-timeout", "5min")
    assert report["hashes"][-1] == recording.hashes[200]


def test_a_mark_in_a_cluster_has_the_grown_world(cluster):
    recording = record_in(cluster, game=sprawler("original"))
    expect_live_hashes(cluster.json("rerun", recording.mark, "--hashes", "--full-hash"), recording)
    assert cluster.json("rerun", recording.mark)["verdict"] == "identical"


@pytest.mark.parametrize("first", [0, 100])
def test_a_patch_is_compared_in_memory_that_came_after_it_took_over(desk, recorded, first):
    report = desk.json("rerun", recorded.file, "--from", first, "--build", sprawler("new_rent"),
                       code=DIFFERS)
    difference = report["first_difference"]
    assert (difference["step"], difference["fields"][0]["path"]) == (170, "houses[169].rent")
    assert report["first_step"] == first


@pytest.mark.parametrize("variant", ["original", "new_global"])
def test_a_harmless_patch_takes_over_and_shows_no_difference(desk, recorded, variant):
    report = desk.json("rerun", recorded.file, "--build", sprawler(variant))
    assert (report["first_step"], report["first_difference"]) == (100, None)


def test_a_new_field_shows_no_difference(desk, recorded):
    case = [recorded.file, "--build", sprawler("new_field")]
    for flags in [], ["--afresh"]:
        report = desk.json("rerun", *case, *flags)
        assert (report["last_step"], report["verdict"]) == (200, "equivalent")
        assert report["method"] == "from_step_0"


def test_a_patch_with_a_constructor_grows_at_the_same_addresses(desk):
    file = desk.record("addresses", sprawler("original")).file
    report = desk.json("rerun", file, "--build", sprawler("new_global"))
    assert (report["first_step"], report["first_difference"]) == (100, None)


def test_a_check_sees_the_new_memory(desk, recorded):
    check = desk.write("rent.lua", "function check(world, step) "
                                   "expect(world.houses[step.number - 1].rent == step.number) end")
    desk.tickrec("rerun", recorded.file, "--check", check, code=OK)
    desk.tickrec("rerun", recorded.file, "--check", check, "--build", sprawler("new_rent"),
                 code=CHECK_FAILED)


def test_a_world_that_cannot_grow_enough_ends_its_room_and_the_rerun_alike(desk):
    report = desk.json("rerun", desk.record("crash", sprawler("original")).file, code=None)
    assert "crashed in step 190" in str(report) and "can grow to 4 GiB" in str(report)


@pytest.mark.parametrize("variant", ["original", "saver"])
def test_the_doctor_finds_nothing(desk, variant):
    assert desk.json("doctor", sprawler(variant), "--steps", 200)["findings"] == []
