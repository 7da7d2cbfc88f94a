"""A game with parallel loops and thread_local variables, from F8 to a patch."""
import pytest

from duel import Desk
from harness import BIN, BUILD, CHECK_FAILED, DIFFERS, OK, SOURCE, run, wait_until
from workshop import Workshop, world


def crew(variant):
    return BUILD / "tests/jobs" / f"crew_{variant}.so"


@pytest.fixture
def desk(tmp_path):
    made = Desk(tmp_path)
    made.env["TICKREC_JOB_THREADS"] = "6"
    return made


@pytest.mark.parametrize("variant", ["original", "growing"])
def test_what_six_threads_played_reruns_on_one(desk, variant):
    room = desk.record(game=crew(variant))
    report = desk.json("rerun", room.file, "--hashes", "--full-hash")
    assert report["verdict"] == "identical" and report["first_step"] == 100
    assert report["hashes"] == [room.hashes[step] for step in range(100, 201)]
    assert report["full_hash"] == room.hashes[200]


def test_jobs_may_use_files_rand_and_the_clock(desk):
    read = desk.write("map.txt", "0123456789" * 20)
    room = desk.record(read, crew("growing"))
    read.unlink()
    assert desk.json("rerun", room.file)["verdict"] == "identical"


def test_a_patch_that_changes_only_a_thread_local_differs_in_that_step(desk):
    room = desk.record(game=crew("original"))
    report = desk.json("rerun", room.file, "--build", crew("tuned"), code=DIFFERS)
    assert report["first_step"] == 100 and report["first_difference"]["step"] == 140
    assert "blips" in str(report["first_difference"])
    desk.json("rerun", room.file, "--build", crew("tuned"), "--ignore", "thread_local_sets")


def test_a_patch_may_add_a_field_to_a_game_that_has_thread_locals(desk):
    room = desk.record(game=crew("original"))
    report = desk.json("rerun", room.file, "--build", crew("new_field"), "--afresh")
    assert report["first_step"] == 100 and report["first_difference"] is None


def test_a_patch_that_adds_a_thread_local_is_not_handed_the_world(desk):
    room = desk.record(game=crew("original"))
    report = desk.json("rerun", room.file, "--build", crew("new_thread_local"))
    assert report["method"] == "from_step_0"
    assert any("thread_local" in obstacle["reason"] for obstacle in report["obstacles"])


def test_a_crash_in_a_job_is_marked_and_happens_again(desk):
    folder = desk.folder / "room"
    done = run(BIN / "duel-server", crew("original"), "crashes", folder, env=desk.env, code=None)
    assert done.returncode < 0
    file, = wait_until(lambda: list(folder.glob("*.tickrec")), "the file is there")
    wait_until(lambda: desk.tickrec("export", file, "-o", folder / "probe",
                                    code=None).returncode == OK, "the file has a mark")
    assert desk.json("rerun", file)["original"]["stop"]["step"] == 60


@pytest.mark.parametrize("game",
                         [crew("original"), crew("growing"), BUILD / "games/brawl/brawl.so"],
                         ids=lambda game: game.stem)
def test_the_doctor_finds_nothing_in_sound_jobs(desk, game):
    assert desk.json("doctor", game)["verdict"] == "safe"


@pytest.mark.parametrize("quirk, kind, place", [
    ("neighbour", "race", "workers["),
    ("shared_total", "shared_write", "total"),
    ("local_total", "shared_write", "a local variable")])
def test_the_doctor_names_a_race(desk, quirk, kind, place):
    report = desk.json("doctor", crew("original"), "--game-config", quirk, code=CHECK_FAILED)
    found, = report["findings"]
    assert found["kind"] == kind and place in "\n".join(found["places"])


def test_a_shared_write_can_be_allowed_and_a_race_cannot(desk):
    allow = ["--allow", "shared_write", "--allow", "race", "--game-config"]
    assert desk.json("doctor", crew("original"), *allow, "shared_total")["verdict"] == "allowed"
    desk.json("doctor", crew("original"), *allow, "neighbour", code=CHECK_FAILED)


@pytest.mark.parametrize("compiler", ["g++", "clang++-19"])
@pytest.mark.parametrize("source, configs", [("crew", [""]),
                                             ("lodger", ["inside first", "outside first"])])
def test_one_function_may_use_a_thread_local_in_and_out_of_the_world(desk, compiler, source,
                                                                     configs):
    game = desk.folder / "game.so"
    run(BIN / "tickrec-cc", compiler, "-std=c++20", "-O2", "-fvisibility=hidden", "-w",
        SOURCE / f"tests/jobs/{source}.cpp", "-o", game, env=desk.env)
    for config in configs:
        room = desk.record(config, game)
        assert desk.json("rerun", room.file)["verdict"] == "identical"
        assert desk.json("rerun", room.file, "--build", game)["first_difference"] is None
        # These scopes handle outside addresses in their caller's frame, which no wipe reaches.
        desk.json("doctor", game, "--game-config", config, "--steps", 100,
                  "--allow", "unsteady_stack")


def test_no_signal_of_the_rooms_cuts_a_wait_in_a_jobs_scope_short(tmp_path):
    shop = Workshop(tmp_path)
    shop.env["TICKREC_JOB_THREADS"] = "2"
    shop.play(shop.build(world("", """
        if (n == 5) tickrec::parallel_for(2, [](size_t) {
          const tickrec::OutsideWorld outside;
          if (poll(nullptr, 0, 100) != 0) abort();
        });""", headers=["poll.h", "tickrec/jobs.hpp"])), 10)
