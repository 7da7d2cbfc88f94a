"""`tickrec up` and `down` on a folder that has been drained, edited, or is somebody else's."""
import itertools
import json
import re
import shutil
import signal
import subprocess
import tomllib

import pytest

from harness import BIN, COULD_NOT_RUN, OK, REFUSED, clean_environment, run, wait_until
from ports import free_ports

PORTS = 2 * (3 + 4 + 1)


class Desk:
    def __init__(self, home):
        self.env, self.folder = clean_environment(home), home / ".local/state/tickrec"
        first = free_ports()
        self.ports = itertools.cycle([first, first + PORTS])  # Each start has others than the last.

    def tickrec(self, *arguments, code=OK):
        return run(BIN / "tickrec", *arguments, env=self.env, code=code)

    def up_words(self):
        return ["up", "--detach", "--size", "4", "--port", str(next(self.ports))]

    def up(self, *flags, code=OK):
        return self.tickrec(*self.up_words(), *flags, code=code)

    def recorders(self):
        return json.loads(self.tickrec("status", "--json").stdout)["recorders"]


@pytest.fixture
def desk(tmp_path):
    made = Desk(tmp_path)
    yield made
    made.tickrec("down")


def test_it_starts_with_a_drained_recorder(desk):
    desk.up("--budget", "100MB")
    desk.tickrec("drain", "recorder-4")
    desk.tickrec("down")
    desk.up()
    desk.tickrec("drain", "recorder-4", "--undo")
    # Another gateway may answer, and hears of the undo with the recorders' next reports.
    wait_until(lambda: [(r["up"], r["draining"]) for r in desk.recorders()] == [(True, False)] * 4,
               "all four are in use")


def test_edits_to_its_settings_are_used_and_kept(desk):
    desk.up("--budget", "100MB")
    desk.tickrec("down")
    file = desk.folder / "tickrec.toml"
    file.write_text(re.sub("budget = .*", 'budget = "300MB"\nunsent = "waiting"', file.read_text()))
    desk.up()
    assert {r["budget_bytes"] for r in desk.recorders()} == {300_000_000}
    assert re.search("unsent = .waiting", file.read_text())


def test_an_edit_to_each_file_is_used(desk):
    desk.up("--budget", "100MB")
    desk.tickrec("down")
    for name, key, value in ("server", "budget", "300MB"), ("tickrec", "mark_share", "0.25"):
        file = desk.folder / f"{name}.toml"
        file.write_text(re.sub(f"{key} = .*", f'{key} = "{value}"', file.read_text()))
    desk.up()
    assert {(r["budget_bytes"], r["share_bytes"]) for r in desk.recorders()} == {(3e8, 7.5e7)}


def test_it_leaves_a_studios_settings_alone(desk):
    desk.tickrec("init", desk.folder, "--gateways", "gw1:7400")
    before = (desk.folder / "server.toml").read_text()
    assert "another --dir" in desk.up(code=REFUSED).stderr
    assert (desk.folder / "server.toml").read_text() == before


def test_of_several_starts_at_once_one_wins(desk):
    words = [BIN / "tickrec", *desk.up_words(), "--budget", "100MB"]
    starts = [subprocess.Popen(words, env=desk.env, stdout=subprocess.DEVNULL) for _ in range(4)]
    try:
        assert sorted(start.wait(120) for start in starts) == [OK] + [REFUSED] * 3
    finally:
        for start in starts:
            start.kill()
    assert [r["up"] for r in desk.recorders()] == [True] * 4


def test_down_signals_no_pid_of_another_namespace(desk):
    desk.up("--budget", "100MB")
    container = ["unshare", "--user", "--map-root-user", "--pid", "--fork"]
    done = run(*container, BIN / "tickrec", "down", env=desk.env, code=REFUSED)
    assert "another container" in done.stderr
    assert [r["up"] for r in desk.recorders()] == [True] * 4


def test_a_folder_and_its_copy_keep_their_own_ports(desk, tmp_path):
    def gateways(folder):
        return tomllib.loads((folder / "tickrec.toml").read_text())["gateways"]
    desk.up("--budget", "100MB")
    desk.tickrec("down")
    copy = shutil.copytree(desk.folder, tmp_path / "copy")
    own = gateways(desk.folder)
    try:
        desk.tickrec("up", "--detach")
        assert gateways(desk.folder) == own
        desk.up("--dir", copy)
        its = gateways(copy)
        desk.tickrec("down")
        desk.tickrec("down", "--dir", copy)
        desk.tickrec("up", "--detach", "--dir", copy)
        assert gateways(copy) == its != own
    finally:
        desk.tickrec("down", "--dir", copy)


def test_a_refused_budget_is_not_remembered(desk):
    assert "too small" in desk.up("--budget", "1kB", code=None).stderr
    desk.up()


def test_it_leaves_the_settings_of_init_though_the_operators_were_moved(desk):
    desk.tickrec("init", desk.folder, "--gateways", "gw1:7400")
    (desk.folder / "operator.toml").unlink()
    before = (desk.folder / "server.toml").read_text()
    desk.up(code=REFUSED)
    assert (desk.folder / "server.toml").read_text() == before


@pytest.mark.parametrize("launcher, stops", [(["env", "--default-signal=HUP"], True),
                                             (["nohup"], False)])
def test_it_stops_with_its_terminal_unless_that_is_ignored(desk, launcher, stops):
    words = [word for word in desk.up_words() if word != "--detach"]
    with subprocess.Popen([*launcher, BIN / "tickrec", *words, "--budget", "100MB"], env=desk.env,
                          stdout=subprocess.PIPE, text=True) as up:
        try:
            assert "is running" in up.stdout.readline()
            up.send_signal(signal.SIGHUP)
            if not stops:
                assert [r["up"] for r in desk.recorders()] == [True] * 4
                up.terminate()
            assert up.wait(60) == OK
        finally:
            up.kill()
    assert "No cluster is running" in desk.tickrec("down").stdout


@pytest.mark.parametrize("flag, value", [("--data", "data"), ("--machine", "desk"),
                                         ("--listen", "127.0.0.1:1"), ("--http", "127.0.0.1:1"),
                                         ("--advertise", "127.0.0.1:1")])
def test_it_refuses_a_setting_that_each_server_needs_its_own_of(desk, flag, value):
    assert f"takes no {flag}" in desk.up(flag, value, code=COULD_NOT_RUN).stderr
    assert not desk.folder.exists()
