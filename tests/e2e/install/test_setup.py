"""Starting and stopping a local cluster, and the messages that wrong settings get."""
import json
import os
import re
import signal
import subprocess
from pathlib import Path

import pytest

from harness import (BIN, CANNOT_BE_TESTED, COULD_NOT_RUN, REFUSED, Program, clean_environment, run,
                     wait_until)
from ports import free_ports


@pytest.fixture
def tickrec(tmp_path):
    """Runs a command as a new user, whose cluster is stopped afterwards."""
    def command(*arguments, code=0, **variables):
        env = clean_environment(tmp_path, **variables)
        return run(BIN / "tickrec", *arguments, env=env, code=code)
    yield command
    command("down")


def is_running(pid):
    try:
        return ") Z " not in Path(f"/proc/{pid}/stat").read_text()
    except (FileNotFoundError, ProcessLookupError):
        return False


def test_a_detached_cluster_needs_no_settings_and_keeps_its_marks(tickrec, tmp_path):
    started = tickrec("up", "--detach", "--json", "--port", free_ports())
    members = json.loads(started.stdout)["members"]
    assert sorted(m["name"].split("-")[0] for m in members) == \
        ["gateway"] * 3 + ["recorder"] * 5 + ["worker"]
    assert all(m["listen"].startswith("127.0.0.1:") for m in members)
    assert "already running" in tickrec("up", "--detach", code=REFUSED).stderr

    room = run(BIN / "synthetic-room", "--steps", 90, "--unpaced", "--mark", 80,
               env=clean_environment(tmp_path))
    [mark] = re.findall(r'"mark": ?"(\w+)"', room.stdout)
    tickrec("down")
    wait_until(lambda: not any(is_running(m["pid"]) for m in members), "every member ends")
    assert "no gateway" in tickrec("marks", code=COULD_NOT_RUN).stderr

    tickrec("up", "--detach", "--port", free_ports() + 50)
    assert "Identical" in tickrec("rerun", mark).stdout


def test_a_users_own_settings_outrank_those_of_up(tickrec, tmp_path):
    own, port = tmp_path / ".config/tickrec/tickrec.toml", free_ports()
    own.parent.mkdir(parents=True)
    own.write_text('cache = "/nowhere"\n')
    assert "To use it" not in tickrec("up", "--detach", "--port", port).stdout
    tickrec("marks")
    tickrec("down")
    own.write_text('gateways = ["studio:no-port"]\n')
    assert "export TICKREC_CONFIG" in tickrec("up", "--detach").stdout
    assert str(own) in tickrec("marks", code=COULD_NOT_RUN).stderr


def test_a_restarted_cluster_keeps_its_size_and_settings(tickrec, tmp_path):
    up = ["up", "--detach", "--port", free_ports()]
    assert "--copies 2" in tickrec(*up, "--size", 2, code=COULD_NOT_RUN).stderr
    tickrec(*up, "--size", 7, "--copies", 2, "--budget", "200MB", "--mark-share", 0.25)
    tickrec("down")
    assert "local cluster is not running" in tickrec("marks", code=COULD_NOT_RUN).stderr
    assert "drain recorder-7" in tickrec(*up, "--size", 5, code=REFUSED).stderr

    tickrec(*up)
    status = json.loads(tickrec("status", "--json").stdout)
    assert [(r["budget_bytes"], r["share_bytes"]) for r in status["recorders"]] == [(2e8, 5e7)] * 7
    room = run(BIN / "synthetic-room", "--steps", 90, "--unpaced", "--mark", 80,
               env=clean_environment(tmp_path))
    [answer] = [json.loads(line) for line in room.stdout.splitlines() if '"answer"' in line]
    assert len(answer["holders"]) == status["copies"] == 2
    assert "copies = 2" in tickrec("token", "ana").stdout


def test_ctrl_c_stops_every_member(tickrec, tmp_path):
    up = Program(tmp_path, "up", [BIN / "tickrec", "up", "--json", "--port", free_ports()],
                 clean_environment(tmp_path)).start()
    [started] = up.wait_for(None)
    up.signal(signal.SIGINT)
    assert up.wait() == 0
    assert not any(is_running(member["pid"]) for member in started["members"])


def test_every_command_has_an_example_and_json(tickrec):
    listing = tickrec("--help").stdout.split("Commands ", 1)[1].split("\nSettings")[0]
    commands = re.findall(r"^  (\w+)", listing, re.MULTILINE)
    assert "rerun" in commands
    for command in commands:
        text = tickrec(command, "--help").stdout
        assert "--json" in text and re.search(r"Example:\n +\S", text), command


def test_help_is_a_command_and_an_unknown_command_is_named(tickrec):
    assert tickrec("help").stdout == tickrec("--help").stdout
    assert tickrec("help", "rerun").stdout == tickrec("rerun", "--help").stdout
    mistake = tickrec("reurn", "3fa9c2", "--json", code=COULD_NOT_RUN)
    assert "there is no command 'reurn'" in mistake.stderr and '"error"' in mistake.stdout


@pytest.mark.parametrize("arguments, advice", [
    (["rerun", "3fa9c2", "patched.so"], "a patched library needs --build"),
    (["rerun", "3fa9c2", "--serve"], "name the server"),
    (["rerun", BIN], "is a folder"),
    (["show", "bug.tickrec"], "for a file, use"),
    (["batch", "3fa9c2", "--build", ""], "--build: it is empty"),
    (["rerun", "3fa9c2", "--check", ""], "--check: it is empty"),
    (["rerun", "3fa9c2", "--step", 2**64], "is not a whole number"),
    (["up", "--port", 2**32 + 22600], "--port must be from"),
    (["release", "--older-than", "3m", "--yes"], "minutes or months"),
    (["marks", "--newer-than", "3 M"], "minutes or months"),
    (["token", "ana", "--expires", "6m"], "minutes or months"),
    (["marks", "caf\udce9"], "must be UTF-8"),
    (["edit", "3fa9c2", "--owner", "ren\udce9"], "must be UTF-8"),
    (["recorder", "--zone", "z\udcfcrich"], "must be UTF-8"),
])
def test_a_slip_is_explained_before_any_cluster_is_asked(tickrec, arguments, advice):
    assert advice in tickrec(*arguments, code=COULD_NOT_RUN).stderr


def test_a_missing_folder_is_explained_and_is_a_commit_for_bisect_to_skip(tickrec):
    mistake = tickrec("batch", "regresions", code=CANNOT_BE_TESTED)
    assert "there is no folder or file regresions" in mistake.stderr


@pytest.mark.parametrize("text, complaint", [
    ('zone = "a"\nbudgit = "1GB"\n', "tickrec.toml:2: setting 'budgit' is unknown"),
    ('budget = "lots"\n', "tickrec.toml:1: setting 'budget': 'lots' is not a size"),
    ("mark_share = 50\n", "setting 'mark_share': '50' is not a number from 0 to 1"),
    ('gateways = ["alpha"]\n', "'alpha' is not an address; write it as HOST:PORT"),
    ("budget = 1GB\n", "tickrec.toml:1: this is not valid TOML"),
])
def test_a_wrong_setting_is_named(tickrec, tmp_path, text, complaint):
    (tmp_path / "tickrec.toml").write_text(text)
    done = tickrec("status", "--config", tmp_path / "tickrec.toml", code=COULD_NOT_RUN)
    assert complaint in done.stderr


def test_a_flag_beats_a_variable_which_beats_the_file(tickrec, tmp_path):
    file = tmp_path / "tickrec.toml"
    port = free_ports()
    file.write_bytes(b'\xef\xbb\xbf\r\nGateways = "127.0.0.1:%d"\r\n\r\n' % port)

    def port_tried(*flags, **variables):
        done = tickrec("status", "--config", file, *flags, code=COULD_NOT_RUN, **variables)
        return int(re.search(r"127.0.0.1:(\d+)", done.stderr)[1])

    variable = {"TICKREC_GATEWAYS": f"127.0.0.1:{port + 1}"}
    assert port_tried() == port
    assert port_tried(**variable) == port + 1
    assert port_tried("--gateways", f"127.0.0.1:{port + 2}", **variable) == port + 2


def test_output_that_cannot_be_written_is_a_failure(tickrec, tmp_path):
    tickrec("init", tmp_path, "--gateways", "127.0.0.1:22305")
    reader, closed_pipe = os.pipe()
    os.close(reader)
    with open("/dev/full", "w") as full_disk:
        for output, complaint in [(full_disk, "No space left"), (closed_pipe, "^$")]:
            done = subprocess.run([BIN / "tickrec", "token", "ana", "--dir", tmp_path], text=True,
                                  env=clean_environment(tmp_path), stdout=output,
                                  stderr=subprocess.PIPE)
            assert done.returncode == COULD_NOT_RUN and re.search(complaint, done.stderr)
    os.close(closed_pipe)


def test_init_never_replaces_a_key_and_keeps_secrets_private(tickrec, tmp_path):
    arguments = ["init", tmp_path / "studio", "--gateways", "127.0.0.1:22304", "--copies", 4]
    tickrec(*arguments)
    assert "copies = 4" in (tmp_path / "studio/room.toml").read_text()
    for name in ["authority.key", "server.toml", "room.toml", "operator.toml"]:
        assert (tmp_path / "studio" / name).stat().st_mode & 0o077 == 0
    assert "already has" in tickrec(*arguments, code=REFUSED).stderr
