"""A game reads files, rand() and the clocks unchanged, and its re-runs need none of them."""
import random
import shutil
import time

import pytest

from duel import Desk, read_output, record_in
from harness import BIN, BUILD, DIFFERS, INCONCLUSIVE, run, wait_until
from workshop import Workshop, edited, world

MB = 1_000_000


def archivist(variant):
    return BUILD / "tests" / "rerun" / f"archivist_{variant}.so"


def make_files(folder, second_map_bytes=12 * MB):
    """Both maps are too large for one stored object."""
    (folder / "mods").mkdir(parents=True)
    (folder / "mods/a").write_text("1")
    (folder / "mods/b").write_text("22")
    (folder / "settings.txt").write_text("speed 7\n")
    (folder / "story.txt").write_text("".join(f"{number} line\n" for number in range(1, 171)))
    for name, size in [("first.map", 12 * MB), ("second.map", second_map_bytes)]:
        with open(folder / name, "wb") as file:
            file.write(random.Random(name).randbytes(min(size, 12 * MB)))
            file.seek(size)
            file.write(b"the end")
    return folder


@pytest.fixture(scope="module")
def desk(tmp_path_factory):
    return Desk(tmp_path_factory.mktemp("desk"))


@pytest.fixture(scope="module")
def recorded(desk):
    files = make_files(desk.folder / "files")
    recording = desk.record(files, archivist("original"))
    recording.log = (files / "game.log").read_text()
    shutil.rmtree(files)
    files.mkdir()
    recording.files = files
    return recording


def expect_live_hashes(report, recording):
    assert report["verdict"] == "identical"
    steps = range(report["first_step"], report["last_step"] + 1)
    assert report["hashes"] == [recording.hashes[step] for step in steps]
    assert report["full_hash"] == recording.hashes[steps[-1]]


@pytest.mark.parametrize("first", [0, 100, 150, 181])
def test_it_reruns_exactly_with_the_files_gone(desk, recorded, first):
    expect_live_hashes(
        desk.json("rerun", recorded.file, "--from", first, "--hashes", "--full-hash"), recorded)


def test_the_live_room_writes_its_log_and_no_rerun_writes_anything(desk, recorded):
    assert recorded.log == "".join(f"step {number}\n" for number in range(1, 201))
    desk.json("rerun", recorded.file, "--from", 0, "--build", archivist("new_logs"), "--afresh")
    assert list(recorded.files.iterdir()) == []


@pytest.mark.parametrize("first", [0, 100])
@pytest.mark.parametrize("variant", ["original", "new_logs", "other_reads", "fortified"])
def test_a_patch_may_log_more_and_read_in_another_way(desk, recorded, variant, first):
    report = desk.json("rerun", recorded.file, "--from", first, "--build", archivist(variant),
                       *["--afresh"] * (variant == "new_logs"))
    assert (report["first_step"], report["first_difference"]) == (first, None)


def test_a_new_log_may_be_a_link_unless_the_user_says_otherwise(desk, recorded):
    report = desk.json("rerun", recorded.file, "--build", archivist("new_logs"), "--from", 0,
                       code=INCONCLUSIVE)
    assert "new.log, which is new and may be a link" in report["reason"]
    assert "--afresh" in report["advice"]


@pytest.mark.parametrize("variant, step, path", [
    ("new_rule", 155, "speed"), ("new_set_up", 0, "lives"), ("new_asset", 130, "speed"),
    ("one_more_rand", 200, "libc_rand.")])
def test_a_patch_that_changes_the_game_is_seen_to(desk, recorded, variant, step, path):
    report = desk.json("rerun", recorded.file, "--build", archivist(variant), code=DIFFERS)
    assert report["first_difference"]["step"] == step
    assert report["first_difference"]["fields"][0]["path"].startswith(path)


@pytest.mark.parametrize("variant, reason", [
    ("new_file", "mods/a what the live room did not, in step 130"),
    ("new_save", "save.dat after changing it otherwise than the live room, in step 180")])
def test_a_patch_that_reads_what_was_not_recorded_gets_no_verdict(desk, recorded, variant, reason):
    patch = [recorded.file, "--build", archivist(variant)]
    assert reason in desk.json("rerun", *patch, code=INCONCLUSIVE)["reason"]
    check = desk.write("check.lua", "function check(world) expect(world.speed == 7) end")
    desk.tickrec("rerun", *patch, "--check", check, code=INCONCLUSIVE)
    assert desk.json("batch", *patch, code=None)["passed"] == 0


SCRIBE, OTHER_SCRIBE = (BUILD / "tests" / "rerun" / f"scribe_{saved}.so" for saved in (1, 2))


@pytest.mark.parametrize("step", [0, 20, 100, 101, 180])
@pytest.mark.parametrize("written, read", [
    ("save", "save"), ("save", "soft"), ("soft", "save"), ("first", "second"),
    ("here/save", "save"), ("save", "here/save")])
def test_a_file_is_read_back_by_any_name(tmp_path, step, written, read):
    (tmp_path / "soft").symlink_to("save")
    (tmp_path / "here").symlink_to(".")
    (tmp_path / "first").touch()
    (tmp_path / "second").hardlink_to(tmp_path / "first")
    desk = Desk(tmp_path)
    recording = desk.record(f"{step} {tmp_path / written} {tmp_path / read}", SCRIBE)
    expect_live_hashes(desk.json("rerun", recording.file, "--hashes", "--full-hash"), recording)
    report = desk.json("rerun", recording.file, "--build", SCRIBE)
    assert (report["first_step"], report["verdict"]) == (100, "identical")
    earlier = ["--from", 0] * (step <= 100)
    report = desk.json("rerun", recording.file, "--build", OTHER_SCRIBE, *earlier,
                       code=INCONCLUSIVE)
    is_unknown = (step, written) == (0, "soft")  # The room has not used that link by then.
    cause = "writing" if is_unknown else "changing it otherwise"
    assert f"{read} after {cause}" in report["reason"]


def test_a_late_mark_knows_that_the_game_wrote_what_it_reads(tmp_path):
    save = tmp_path / "save"
    desk = Desk(tmp_path)
    run(BIN / "duel-server", SCRIBE, f"200 {save} {save}", tmp_path / "room", 20 * 60 * 30 + 200,
        env=desk.env)
    [file] = tmp_path.glob("room/*.tickrec")
    report = desk.json("rerun", file, "--build", OTHER_SCRIBE, "--from", 0, code=INCONCLUSIVE)
    assert "save after changing it otherwise" in report["reason"]


def test_a_mark_that_is_exported_alone_has_what_set_up_read(cluster, tmp_path):
    files = make_files(tmp_path / "files")
    server = cluster.spawn("duel-server", archivist("original"), files, "", 20 * 60 * 30 + 200)
    assert server.wait() == 0, server.log.read_text()
    shutil.rmtree(files)
    cluster.tickrec("export", read_output(server.output.read_text()).mark, "-o", tmp_path / "mark")
    desk = Desk(tmp_path)
    report = desk.json("rerun", tmp_path / "mark", "--build", archivist("original"))
    assert report["first_step"] > 0
    report = desk.json("rerun", tmp_path / "mark", "--build", archivist("new_field"), "--afresh")
    assert report["verdict"] == "equivalent"
    report = desk.json("rerun", tmp_path / "mark", "--build", archivist("new_set_up"), code=DIFFERS)
    assert report["first_difference"]["step"] == 0
    assert report["first_difference"]["fields"] == [
        {"path": "lives", "original": "3", "patched": "4"}]


def test_so_has_one_whose_start_is_gone(tmp_path):
    shop = Workshop(tmp_path)
    settings = shop.write("settings", "3")
    source = world(f'int lives = fgetc(fopen("{settings}", "r")) % 8;', "", headers=["cstdio"])
    original, harmless, other = shop.build_all(source, edited(source, "% 8", "% 16"),
                                               edited(source, "% 8", "% 7"))
    rerun = ["rerun", shop.without_start(shop.play(original, 37_000)), "--build"]
    settings.unlink()
    assert shop.json(*rerun, harmless)["verdict"] == "identical"
    assert "another world at step 0" in shop.json(*rerun, other, code=INCONCLUSIVE)["reason"]


def test_a_mark_in_a_cluster_holds_the_map_that_its_steps_read(cluster, tmp_path):
    files = make_files(tmp_path / "files")
    recording = record_in(cluster, files, archivist("original"))
    shutil.rmtree(files)
    expect_live_hashes(cluster.json("rerun", recording.mark, "--hashes", "--full-hash"), recording)
    cluster.tickrec("export", recording.mark, "-o", tmp_path / "mark")
    Desk(tmp_path).json("rerun", tmp_path / "mark", "--build", archivist("new_rule"), code=DIFFERS)


def play(desk, files):
    done = run(BIN / "duel-server", archivist("original"), files, desk.folder / "room",
               env=desk.env, code=None)
    [file] = wait_until(lambda: list(desk.folder.glob("room/*.tickrec")), "the file is there")
    return done, file


def crash_in_step_190(folder, when):
    desk, files = Desk(folder), make_files(folder / "files")
    (files / "crash").write_text(when)
    _, file = play(desk, files)
    shutil.rmtree(files)
    wait_until(lambda: desk.tickrec("export", file, "-o", folder / "probe",
                                    code=None).returncode == 0, "the file has a mark")
    return desk, file


def test_a_step_that_crashes_on_what_it_read_crashes_again(tmp_path):
    desk, file = crash_in_step_190(tmp_path, "now")
    stop = desk.json("rerun", file, code=None)["original"]["stop"]
    assert (stop["kind"], stop["step"]) == ("crashed", 190) and "signal 6" in stop["how"]


def test_a_room_that_is_killed_before_it_reads_reruns_up_to_that_step(tmp_path):
    desk, file = crash_in_step_190(tmp_path, "before the next read")
    report = desk.json("rerun", file)
    assert (report["verdict"], report["last_step"]) == ("identical", 189)
    assert report["outlived_live_room"]
    patched = desk.json("rerun", file, "--build", archivist("original"))
    assert (patched["verdict"], patched["last_step"]) == ("identical", 189)
    patched = desk.json("rerun", file, "--build", archivist("new_rule"), code=DIFFERS)
    assert (patched["first_difference"]["step"], patched["last_step"]) == (155, 189)


def test_a_debugger_plays_past_a_file_that_is_opened_outside_the_world(tmp_path):
    desk, file = crash_in_step_190(tmp_path, "before the next read")
    commands = ["break after_the_crash", "continue", "kill", "quit"]
    done = desk.tickrec("debug", file, "--step", 190, *[f"--ex={c}" for c in commands])
    assert "Breakpoint 2, " in done.stdout and "received signal" not in done.stdout


def test_a_step_that_reads_more_than_the_limit_is_a_gap_and_the_room_plays_on(tmp_path):
    desk = Desk(tmp_path)
    done, file = play(desk, make_files(tmp_path / "files", second_map_bytes=540 * MB))
    assert 200 in read_output(done.stdout).hashes
    refused = desk.tickrec("rerun", file, "--from", 140, "--to", 160, code=None)
    assert refused.returncode != 0 and "150" in refused.stderr and "gap" in refused.stderr
    assert desk.json("rerun", file, "--from", 100, "--to", 149)["verdict"] == "identical"


def test_a_studios_server_replays_the_steps_with_the_files_gone(desk, recorded):
    done = desk.tickrec("rerun", recorded.file, "--serve", "--trust", "--",
                        BIN / "duel-server", archivist("original"), "", desk.folder / "served")
    assert read_output(done.stdout).hashes[200] == recorded.hashes[200]


def test_the_doctor_finds_no_fault(desk, recorded, tmp_path):
    game, unset_bytes = archivist("original"), ["--allow", "kept_action"]
    report = desk.json("doctor", game, "--game-config", make_files(tmp_path / "files"),
                       "--steps", 200, *unset_bytes)
    assert {finding["kind"] for finding in report["findings"]} <= {"kept_action"}
    desk.json("doctor", game, "--like", recorded.file, *unset_bytes)


def test_brawl_reads_its_tips_and_writes_its_log(tmp_path):
    desk, home = Desk(tmp_path), tmp_path / "home"
    (home / "logs").mkdir(parents=True)
    (home / "tips.txt").write_text("Mud is slow.\nMud is sticky.\n")
    done = run(BIN / "duel-server", BUILD / "games/brawl/brawl.so", "", tmp_path / "room", 330,
               env=desk.env, cwd=home)
    assert f" {time.gmtime().tm_year}\n" in (home / "logs/brawl.log").read_text()
    shutil.rmtree(home)
    [file] = tmp_path.glob("room/*.tickrec")
    expect_live_hashes(desk.json("rerun", file, "--from", 0, "--hashes", "--full-hash"),
                       read_output(done.stdout))
    assert b"Mud is ".hex() in desk.tickrec("inspect", file, "--step", 300, "--messages").stdout
    report = desk.json("rerun", file, "--build", BUILD / "games/brawl/brawl.so")
    assert (report["first_step"], report["first_difference"]) == (230, None)


@pytest.mark.parametrize("config, words", [
    ("", "passed 55 other plays"), ("dice", "other plays end early")])
def test_a_play_that_wants_other_readings_proves_nothing(desk, tmp_path, config, words):
    games = BUILD / "tests" / "games"
    check = tmp_path / "solvent.lua"
    check.write_text("function check(world) expect(not world.is_broke, 'broke') end")
    recording = desk.record(config, games / "punter_original.so")
    done = run(BIN / "tickrec", "prove", recording.file, "--build", games / "punter_fixed.so",
               "--check", check, env=desk.env, code=INCONCLUSIVE if config else 0)
    assert words in done.stdout
