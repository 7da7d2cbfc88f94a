"""A game's calls on files give what they give any program, and its re-runs give the same."""
import shutil

import pytest

from habits import desk_in, expect_exact_rerun, expect_no_difference, game
from harness import BIN, INCONCLUSIVE, run
from workshop import Workshop, world


@pytest.fixture
def desk(tmp_path, monkeypatch):
    return desk_in(tmp_path, monkeypatch)


def play(desk, habit, name="filer"):
    room = desk.record(habit, game(name))
    expect_exact_rerun(desk, room)
    expect_no_difference(desk, room, game("filer_moved"), "--from", 0)
    return room


def test_random_calls_on_descriptors_give_what_they_give_a_plain_program(desk):
    def results(folder, *command):
        (desk.folder / folder).mkdir()
        printed = run(*command, env=desk.env, cwd=desk.folder / folder).stdout
        return [line for line in printed.splitlines() if line.startswith(">")]

    plain = results("plain", BIN / "appender-plain")
    assert len(plain) == 8000
    assert results("game", BIN / "duel-server", game("appender"), "", "room") == plain
    assert desk.json("rerun", *desk.folder.glob("game/room/*.tickrec"))["verdict"] == "identical"


def test_two_paths_of_one_file_are_one_file(desk):
    play(desk, "names")


def test_fsync_reaches_the_kernel_before_the_rename(desk):
    if shutil.which("strace") is None or run("strace", "true", env=None, code=None).returncode != 0:
        pytest.skip("strace cannot run here")
    run("strace", "-y", "-o", "calls", "-e", "trace=fsync,rename", BIN / "duel-server",
        game("filer"), "sync", desk.folder / "room", env=desk.env)
    calls = (desk.folder / "calls").read_text().splitlines()
    assert [line.partition("(")[0] for line in calls if "save.new" in line] == ["fsync", "rename"]


def test_fsync_tells_of_a_write_that_failed(desk):
    play(desk, "full")


@pytest.mark.parametrize("habit", ["stale", "renamed"])
def test_no_answer_is_from_before_the_games_own_change(desk, habit):
    play(desk, habit)


def test_a_name_may_be_a_link_in_one_working_folder_only(desk):
    play(desk, "link")


def test_a_folder_may_be_listed_over_many_steps(desk):
    play(desk, "inbox")


def test_an_open_folder_may_be_renamed_from_outside(desk):
    play(desk, "moved")
    assert (desk.folder / "b.1/a.log").exists()


@pytest.mark.parametrize("habit", ["append", "ungetc", "unbuffered"])
def test_streams_have_their_positions_and_bytes(desk, habit):
    play(desk, habit)


def test_a_fortified_vdprintf_writes(desk):
    play(desk, "dprintf", "filer_fortified")


@pytest.mark.parametrize("name", ["filer", "filer_fortified"])
def test_wide_characters_are_read_and_written(desk, name):
    play(desk, "wide", name)


def test_a_mapped_file_does_not_turn_to_zeros(desk):
    play(desk, "advise")


def test_a_shared_mapping_is_never_behind_the_games_writes(desk):
    play(desk, "shared")


def test_a_locked_file_may_be_written_through_a_mapping(desk):
    play(desk, "write_through")


@pytest.mark.parametrize("habit, version", [("sync", 3), ("names", 2), ("stale", 3), ("link", 3)])
def test_a_log_is_closed_to_older_readers_only_if_they_would_misread_it(desk, habit, version):
    stored = desk.record(habit, game("filer")).file.read_bytes()
    assert (b"TRL\3" in stored) == (version == 3)


def test_constructors_act_on_the_disk_once(desk):
    room = desk.record("", game("opener"))
    assert (desk.folder / "saves/start.log").read_text() == "constructed\ncreated\n"
    assert (desk.folder / "world.lock").read_text() == "mine"
    expect_exact_rerun(desk, room)
    expect_no_difference(desk, room, game("opener"), "--from", 0)


@pytest.mark.parametrize("habit", ["", "header"])
def test_an_engine_that_owns_its_memory_may_keep_files_open(desk, habit):
    expect_exact_rerun(desk, desk.record(habit, game("hermit")))


def test_one_that_reads_much_of_them_again_is_restored_too(desk):
    report = desk.json("rerun", desk.record("whole", game("hermit")).file)
    assert report["verdict"] == "identical" and report["checkpoint_step"] > 0


@pytest.mark.parametrize("folder", ["logs/", "logs/new/"])
def test_a_patchs_new_file_is_not_guessed_to_open_in_an_unknown_folder(desk, folder):
    patch = [desk.record(folder, game("filer")).file, "--build", game("filer_logging")]
    assert "may not have had" in desk.json("rerun", *patch, code=INCONCLUSIVE)["reason"]
    assert desk.json("rerun", *patch, "--afresh")["verdict"] == "identical"


def test_nor_is_its_new_folder_guessed_to_be_new(desk):
    patch = [desk.record("made/", game("filer")).file, "--build", game("filer_logging")]
    assert "whether that name is free" in desk.json("rerun", *patch, code=INCONCLUSIVE)["reason"]
    assert desk.json("rerun", *patch, "--afresh")["verdict"] == "identical"


def test_but_it_opens_in_a_known_one(desk):
    expect_no_difference(desk, desk.record("", game("filer")), game("filer_logging"))


def test_one_that_only_earlier_steps_used_is_known_from_step_0(desk):
    patch = [desk.record("a/", game("filer")).file, "--build", game("filer_logging")]
    assert "--from 0" in desk.json("rerun", *patch, code=INCONCLUSIVE)["advice"]
    assert desk.json("rerun", *patch, "--from", 0)["verdict"] in ("identical", "equivalent")


def test_a_stream_that_appends_tells_where_it_was_put(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "log").write_text("abcdef")
    shop = Workshop(tmp_path)
    game = shop.build(world("FILE* log;", """
        const auto expect = [&](long place) { if (ftell(log) != place) abort(); };
        if (n == 1) log = fopen("log", "a"), expect(6), fseek(log, 2, SEEK_SET), expect(2);
        if (n == 2) expect(2), fseek(log, 1, SEEK_CUR), expect(3), fputs("g", log), expect(7);
        if (n == 3) expect(7), rewind(log), expect(0), fseek(log, 0, SEEK_END), expect(7);
        """, headers=["cstdio", "cstdlib"]))
    assert shop.json("rerun", shop.play(game, 10))["verdict"] == "identical"


def test_a_stream_that_appends_keeps_its_own_position(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    shop = Workshop(tmp_path)
    game = shop.build(world("FILE *ours, *theirs, *later;", """
        const auto expect = [](FILE* log, long place) { if (ftell(log) != place) abort(); };
        const auto put = [](FILE* log, const char* text) { fputs(text, log), fflush(log); };
        if (n == 1) ours = fopen("log", "a"), theirs = fopen("log", "a"), put(ours, "abc");
        if (n == 2) expect(theirs, 0), later = fopen("log", "a"), put(theirs, "defg");
        if (n == 3 || n == 4) expect(ours, 3), expect(theirs, 7), expect(later, 3);
        if (n == 5) fseek(ours, 0, SEEK_END), expect(ours, 7), fclose(fopen("log", "w"));
        if (n == 6) expect(ours, 7), fseek(ours, 0, SEEK_END), expect(ours, 0);
        if (n == 7) put(ours, "hi"), expect(ours, 2), ours = nullptr;
        """, headers=["cstdio", "cstdlib"]))
    assert shop.json("rerun", shop.play(game, 10))["verdict"] == "identical"
    assert (tmp_path / "log").read_text() == "hi"
