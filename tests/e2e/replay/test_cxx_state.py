"""What C++ and libc remember from one step to the next is there after a restore too."""
import pytest

from habits import desk_in, expect_exact_rerun, expect_no_difference, game
from harness import BIN, run


@pytest.fixture
def desk(tmp_path, monkeypatch):
    made = desk_in(tmp_path, monkeypatch)
    made.env.update(TICKREC_JOB_THREADS="4", LANG="C.UTF-8")
    made.env.pop("LC_ALL", None)
    return made


def play(desk, name, habit):
    room = desk.record(habit, game(name))
    expect_exact_rerun(desk, room)
    if habit != "fibre":  # No patch takes a fibre's stack over.
        expect_no_difference(desk, room, game(f"{name}_moved"))


@pytest.mark.parametrize("habit", ["jump", "fibre", "jobs", "scope"])
def test_a_catch_block_may_be_open_as_a_step_ends(desk, habit):
    play(desk, "catcher", habit)


def test_handlers_stay_set(desk):
    expect_exact_rerun(desk, desk.record("handlers", game("catcher")))


@pytest.mark.parametrize("habit", ["global", "kept", "facet", "xalloc"])
def test_locales_and_facets_stay_as_they_were(desk, habit):
    play(desk, "typesetter", habit)


def test_the_users_locale_is_the_classic_one(desk):
    play(desk, "typesetter", "users")


@pytest.mark.parametrize("habit", ["imbue", "iword", "tie", "sync", "silent", "merged", "wide",
                                   "cin", "scope", "logger"])
def test_the_standard_streams_stay_as_they_were_set_up(desk, habit):
    play(desk, "typesetter", habit)


def test_floating_point_modes_stay_set(desk):
    play(desk, "reckoner", "modes")


def test_realloc_to_no_bytes_frees(desk):
    play(desk, "reckoner", "realloc")


def test_an_absurd_allocation_fails_and_the_room_plays_on(desk):
    play(desk, "reckoner", "absurd")


def test_a_loop_that_waits_on_clock_ends(desk):
    play(desk, "reckoner", "budget")


def test_a_files_address_prints_the_same_in_a_rerun(desk):
    expect_exact_rerun(desk, desk.record("pointer", game("reckoner")))


def test_a_static_that_a_job_makes_leaves_the_same_stacks_on_any_threads(desk):
    expect_exact_rerun(desk, desk.record("static", game("reckoner")))


def test_large_globals_of_the_medium_code_model_are_in_the_world(desk):
    room = desk.record("", game("reckoner_medium"))
    expect_exact_rerun(desk, room)
    expect_no_difference(desk, room, game("reckoner_medium"))


def test_a_logger_outside_the_world_seems_to_have_its_files_in_a_rerun(desk):
    room = desk.record("", game("diarist"))
    written = {path: path.read_text() for path in desk.folder.glob("logs/**/*.log")}
    assert sorted(text.count("\n") for text in written.values()) == [50, 150]
    expect_exact_rerun(desk, room)
    assert written == {path: path.read_text() for path in desk.folder.glob("logs/**/*.log")}


@pytest.mark.parametrize("habit", ["call", "flush"])
def test_another_thread_of_the_server_may(desk, habit):
    run(BIN / "gauge-server", game("gauge"), habit, desk.folder / "room", env=desk.env)
    log = (desk.folder / "game.log").read_text()
    assert log == "".join(f"step {number}\n" for number in range(1, 41))
    file, = desk.folder.glob("room/*.tickrec")
    assert desk.json("rerun", file)["verdict"] == "identical"
