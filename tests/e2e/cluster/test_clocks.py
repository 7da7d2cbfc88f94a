"""One server's wrong calendar neither keeps a token good nor locks one out."""
import glob
import tomllib

import pytest

from access import connect, issue
from harness import COULD_NOT_RUN, Cluster, wait_until
from recordings import Recorded

FAKETIME = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")


@pytest.fixture
def cluster(tmp_path):
    """It is not started yet."""
    cluster = Cluster(tmp_path / "cluster", recorders=3, gateways=1)
    yield cluster
    cluster.close()


def set_calendar(server, offset):
    server.env = {**server.env, "LD_PRELOAD": FAKETIME[0], "FAKETIME": offset,
                  "FAKETIME_DONT_FAKE_MONOTONIC": "1"}


def new_token(cluster, life, *flags):
    settings = cluster.folder / "guest.toml"
    issued = cluster.tickrec("token", "guest", "--dir", cluster.folder, "--expires", life, *flags)
    settings.write_text(issued.stdout)
    return ["--config", settings]


def expired_token(cluster, *flags):
    """Its maker's calendar was an hour behind."""
    right = cluster.env
    set_calendar(cluster, "-1h")
    token = new_token(cluster, "10min", *flags)
    cluster.env = right
    return token


@pytest.mark.parametrize("slow_recorders", [0, 1])
def test_an_expired_token_releases_nothing_through_a_slow_gateway(cluster, slow_recorders):
    for server in [cluster.gateways[0], *cluster.recorders[:slow_recorders]]:
        set_calendar(server, "-1d")
    [mark] = Recorded(cluster.start(), 100, steps=200).marks
    refusal = cluster.tickrec("release", mark, *expired_token(cluster), code=COULD_NOT_RUN)
    assert "has expired" in refusal.stderr
    cluster.tickrec("rerun", mark)


def test_nor_does_a_servers_expired_token_read_through_one(cluster):
    set_calendar(cluster.gateways[0], "-1d")
    wait_until_it_has_heard(cluster.start())
    token = expired_token(cluster, "--role", "server")
    assert "has expired" in cluster.tickrec("marks", *token, code=COULD_NOT_RUN).stderr


def test_calendars_that_were_past_the_servers_token_lock_nobody_out_afterwards(cluster, tmp_path):
    def set_offset(offset):
        (tmp_path / "draft").write_text(offset)
        (tmp_path / "draft").replace(tmp_path / "offset")

    def status():
        return cluster.tickrec("status", code=None).stderr
    set_offset("+0")
    for recorder in cluster.recorders:
        set_calendar(recorder, "")
        del recorder.env["FAKETIME"]
        recorder.env.update(FAKETIME_TIMESTAMP_FILE=str(tmp_path / "offset"), FAKETIME_NO_CACHE="1")
    cluster.start()
    set_offset("+10000d")
    wait_until(lambda: "has expired" in status(), "the gateway has taken their time")
    set_offset("+0")
    wait_until(lambda: "has expired" not in status(), "it has taken their time again", 60)


def answer_of_last_recorder(cluster, mark, token):
    """With no other server up."""
    for server in [*cluster.gateways, *cluster.recorders[:-1]]:
        server.kill()
    return cluster.tickrec("rerun", mark, *token, "--recorders", cluster.recorders[-1].listen,
                           code=None)


def spread_the_time(cluster):
    """Each entry has the keepers' median time, and `revoke` says whether all have heard its own."""
    def all_have_heard():
        done = cluster.tickrec("revoke", issue(cluster, "engineer")["id"])
        return "on every recorder" in done.stdout
    wait_until(all_have_heard, "every recorder has a new entry")


def wait_until_it_has_heard(cluster):
    """A recorder sends its next report only after the answer to the last."""
    spread_the_time(cluster)
    for _ in range(2):
        marks = Recorded(cluster, 100, steps=200).marks
        wait_until(lambda: len(cluster.json("show", marks[0])["holders"]) == 3, "all have reported")
    return marks[0]


def test_a_fast_recorder_serves_a_good_token(cluster):
    set_calendar(cluster.recorders[-1], "+100d")
    mark = wait_until_it_has_heard(cluster.start())
    assert "Identical" in answer_of_last_recorder(cluster, mark, new_token(cluster, "90d")).stdout


def test_a_slow_recorder_refuses_an_expired_token(cluster):
    set_calendar(cluster.recorders[-1], "-1d")
    mark = wait_until_it_has_heard(cluster.start())
    assert "has expired" in answer_of_last_recorder(cluster, mark, expired_token(cluster)).stderr


def test_a_slow_recorder_that_restarts_with_no_gateway_asks_the_others_for_the_time(cluster):
    slow = cluster.recorders[-1]
    set_calendar(slow, "-1d")
    token = tomllib.loads(expired_token(cluster.start())[1].read_text())["token"]
    cluster.gateways[0].kill()
    slow.kill()
    slow.start()
    wait_until(lambda: "has expired" in connect(slow, token).call("Ping")[1], "it has asked", 30)


def test_a_slow_machine_has_one_vote_though_it_has_two_recorders(cluster):
    slow, sibling = cluster.recorders[-1], cluster.add("recorder", machine="recorder-3")
    cluster.recorders.append(sibling)
    for recorder in (slow, sibling):
        set_calendar(recorder, "-1d")
    token = tomllib.loads(expired_token(cluster.start())[1].read_text())["token"]
    cluster.gateways[0].kill()
    slow.kill()
    slow.start()
    wait_until(lambda: "has expired" in connect(slow, token).call("Ping")[1], "it has asked", 30)


def test_a_slow_recorder_that_restarts_alone_refuses_an_expired_token(cluster):
    slow = cluster.recorders[-1]
    set_calendar(slow, "-1d")
    token = tomllib.loads(expired_token(cluster.start())[1].read_text())["token"]
    spread_the_time(cluster)
    for server in cluster.servers.values():
        server.kill()
    slow.start()
    wait_until(lambda: "checking" not in connect(slow, token).call("Ping")[1], "it is ready")
    assert "has expired" in connect(slow, token).call("Ping")[1]


def test_so_does_one_that_has_heard_the_time_with_no_new_entry(cluster):
    slow = cluster.recorders[-1]
    set_calendar(slow, "-1d")
    token = tomllib.loads(expired_token(cluster.start())[1].read_text())["token"]
    wait_until(lambda: "has expired" in connect(slow, token).call("Ping")[1], "it has heard")
    for server in cluster.servers.values():
        server.kill()
    slow.start()
    wait_until(lambda: "checking" not in connect(slow, token).call("Ping")[1], "it is ready")
    assert "has expired" in connect(slow, token).call("Ping")[1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
def test_and_one_that_has_never_heard_the_keepers(cluster):
    slow = cluster.init().recorders[-1]
    set_calendar(slow, "-1d")
    token = tomllib.loads(expired_token(cluster)[1].read_text())["token"]
    slow.start()
    wait_until(lambda: "checking" not in connect(slow, token).call("Ping")[1], "it is ready")
    assert "has expired" in connect(slow, token).call("Ping")[1]
