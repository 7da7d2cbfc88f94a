"""An option or a setting is read as it was meant, or refused. None is ignored or misread."""
import shutil

import pytest

from duel import Desk, build, record_in
from harness import BIN, COULD_NOT_RUN, clean_environment, run


@pytest.mark.parametrize("setting", ["--machine", "--zone", "--data"])
def test_a_release_refuses_a_setting_that_reads_like_a_filter(shared_cluster, setting):
    mark = record_in(shared_cluster).mark
    done = shared_cluster.tickrec("release", setting, "another", "--tag", "duel", "--yes",
                                  code=COULD_NOT_RUN)
    assert f"{setting} is a setting of servers" in done.stderr
    shared_cluster.tickrec("rerun", mark)


@pytest.mark.parametrize("empty", ["--ignore=", "--ignore"])
@pytest.mark.parametrize("before", [[], ["--log-level", "error"]])
def test_an_option_with_no_value_does_not_swallow_the_next(tmp_path, empty, before):
    desk = Desk(tmp_path)
    done = desk.tickrec(*before, "rerun", desk.record().file, empty, f"--build={build('fixed')}",
                        code=COULD_NOT_RUN)
    assert "--ignore" in done.stderr


def test_an_empty_yes_is_no_yes(tmp_path):
    done = Desk(tmp_path).tickrec("release", "--status", "fixed", "--yes=", code=COULD_NOT_RUN)
    assert "--yes takes no value" in done.stderr


def test_an_empty_value_after_an_equals_sign_clears_a_field(shared_cluster):
    mark = record_in(shared_cluster).mark
    shared_cluster.tickrec("edit", mark, "--owner", "ana", "--status", "fixed")
    shared_cluster.tickrec("edit", mark, "--owner=", "--status=open")
    facts = shared_cluster.json("show", mark)["facts"]
    assert (facts.get("owner", ""), facts["status"]) == ("", "open")


@pytest.fixture
def studio(tmp_path):
    Desk(tmp_path).tickrec("init", tmp_path / "studio", "--gateways", "127.0.0.1:1")
    return tmp_path / "studio"


@pytest.mark.parametrize("line, cause", [
    ('data = "~/rec"', "no shell expands"), ('data = "$HOME/rec"', "no shell expands"),
    ('data = ["one", "two"]', "not a list"), ('machine = ""', "it is empty"),
    ('unsent = ""', "it is empty"),
    ('recorders = "one:7410;two:7410"', "not an address")])
def test_a_line_that_would_be_misread_is_refused(studio, tmp_path, line, cause):
    settings = studio / "server.toml"
    settings.write_text(f"{settings.read_text()}{line}\n")
    assert cause in Desk(tmp_path).tickrec("token", "ana", "--dir", studio,
                                           code=COULD_NOT_RUN).stderr


def test_init_takes_its_settings_from_variables_too(tmp_path):
    given = {"TICKREC_COPIES": "5", "TICKREC_RECORDERS": "rec1:7410"}
    run(BIN / "tickrec", "init", tmp_path / "studio", "--gateways", "gw1:7400",
        env=clean_environment(tmp_path, **given))
    written = (tmp_path / "studio" / "room.toml").read_text()
    assert "copies = 5" in written and "rec1:7410" in written


def test_the_key_and_a_servers_settings_are_enough_to_make_tokens(studio, tmp_path):
    (tmp_path / "restored").mkdir()
    for name in ("authority.key", "server.toml"):
        shutil.copy(studio / name, tmp_path / "restored")
    issued = Desk(tmp_path).tickrec("token", "ana", "--dir", tmp_path / "restored").stdout
    assert (studio / "authority.pem").read_text().splitlines()[1] in issued


@pytest.mark.parametrize("blank", ["", " ", "\f", "\v"])
def test_a_text_of_no_words_releases_nothing(shared_cluster, blank):
    done = shared_cluster.tickrec("release", f"--text={blank}", "--dry-run", code=COULD_NOT_RUN)
    assert "empty" in done.stderr
