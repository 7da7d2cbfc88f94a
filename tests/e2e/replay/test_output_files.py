"""An output option never destroys a recording, and replaces nothing but a plain file."""
import os
import shutil
import subprocess

import pytest

from duel import Desk, build, record_in
from harness import BIN, CANNOT_BE_TESTED, COULD_NOT_RUN, PATIENCE_S, REFUSED, run


@pytest.fixture(scope="module")
def desk(tmp_path_factory):
    return Desk(tmp_path_factory.mktemp("desk"))


@pytest.fixture(scope="module")
def room(desk):
    return desk.record()


@pytest.fixture(params=["export", "batch"])
def command(request, room):
    """All but the output's name."""
    return {"export": ["export", room.file, "-o"],
            "batch": ["batch", room.file, "--build", build("original"), "--junit"]}[request.param]


def test_a_recording_is_not_replaced(desk, room, command, tmp_path):
    copy = shutil.copy(room.file, tmp_path / "copy")
    desk.tickrec(*command, copy, code=REFUSED if command[0] == "export" else CANNOT_BE_TESTED)
    assert copy.read_bytes() == room.file.read_bytes()


def test_an_export_is_replaced_only_while_its_mark_is_held(cluster, tmp_path):
    file, (first, second) = tmp_path / "bug.tickrec", [record_in(cluster).mark for _ in range(2)]
    for mark in (second, first):
        cluster.tickrec("export", mark, "-o", file)
    cluster.tickrec("release", first, "--yes")
    assert "only copy" in cluster.tickrec("export", second, "-o", file, code=REFUSED).stderr
    assert cluster.json("rerun", file)["mark"] == first


def test_an_export_is_replaced_only_if_its_recording_is_at_hand(desk, room, tmp_path):
    file = tmp_path / "bug.tickrec"
    for _ in range(2):
        desk.tickrec("export", room.file, "-o", file)
    other = desk.record().file
    assert "only copy" in desk.tickrec("export", other, "-o", file, code=REFUSED).stderr
    assert desk.json("rerun", file)["mark"] == room.mark


def test_an_export_is_not_replaced_if_its_recording_has_rotted(desk, room, tmp_path):
    file, rotten = tmp_path / "bug.tickrec", tmp_path / room.file.name
    desk.tickrec("export", room.file, "-o", file)
    recording = bytearray(room.file.read_bytes())
    recording[5000] ^= 1  # In the build, which comes first.
    rotten.write_bytes(recording)
    other = shutil.copy(desk.record().file, tmp_path)
    assert "only copy" in desk.tickrec("export", other, "-o", file, code=REFUSED).stderr
    assert desk.json("rerun", file)["mark"] == room.mark


def test_a_link_is_followed(desk, command, tmp_path):
    (tmp_path / "link").symlink_to("target")
    for _ in range(2):
        desk.tickrec(*command, tmp_path / "link")
        assert (tmp_path / "link").is_symlink() and (tmp_path / "target").stat().st_size > 0


def test_a_pipe_is_written_to(desk, command, tmp_path):
    os.mkfifo(tmp_path / "pipe")
    with open(tmp_path / "read", "wb") as output:
        reader = subprocess.Popen(["cat", tmp_path / "pipe"], stdout=output)
    try:
        desk.tickrec(*command, tmp_path / "pipe")
        assert (tmp_path / "pipe").is_fifo()
        assert reader.wait(PATIENCE_S) == 0
    finally:
        reader.kill()
    desk.tickrec(*command, tmp_path / "plain")
    assert (tmp_path / "read").read_bytes()[:30] == (tmp_path / "plain").read_bytes()[:30]


def test_an_export_is_not_mixed_with_the_commands_own_output(desk, room, tmp_path):
    (tmp_path / "output").symlink_to("/proc/self/fd/1")
    done = run(BIN / "tickrec", "export", room.file, "-o", tmp_path / "output", env=desk.env,
               code=COULD_NOT_RUN)
    assert not done.stdout


def test_a_report_on_standard_output_joins_the_log_that_it_goes_to(desk, room, tmp_path):
    (tmp_path / "output").symlink_to("/proc/self/fd/1")
    with open(tmp_path / "log", "w") as log:
        print("earlier", file=log, flush=True)
        subprocess.run([BIN / "tickrec", "batch", room.file, "--build", build("original"),
                        "--junit", tmp_path / "output"], env=desk.env, stdout=log, check=True)
        print("later", file=log)
    text = (tmp_path / "log").read_text()
    assert text.startswith("earlier") and "</testsuite" in text and text.endswith("later\n")


def test_an_output_reaches_a_share_that_has_no_modes(desk, command, tmp_path):
    refuse = "#include <errno.h>\nint fchmod(int f, unsigned m) { errno = EPERM; return -1; }"
    run("cc", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / "share.so", env=None, input=refuse)
    env = {**desk.env, "LD_PRELOAD": str(tmp_path / "share.so")}
    run(BIN / "tickrec", *command, tmp_path / "out", env=env)
    assert (tmp_path / "out").stat().st_size > 0
