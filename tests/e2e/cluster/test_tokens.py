"""Tokens that are revoked, renewed or shared."""
import signal
import tomllib

import pytest

from access import connect, issue
from api_client import Client
from harness import BIN, COULD_NOT_RUN, REFUSED, clean_environment, run, wait_until
from recordings import Recorded
from wire import ANSWERED, DENIED


def test_a_new_disk_refuses_a_revoked_token_with_no_gateway_up(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1)
    issued = issue(cluster, "engineer")
    cluster.tickrec("revoke", issued["id"])
    cluster.gateways[0].kill()
    new = cluster.add("recorder").start()
    wait_until(lambda: connect(new, issued["token"]).call("Ping")[0] == DENIED, "it has heard", 30)


def test_a_servers_new_file_has_the_settings_of_the_old_one(tmp_path):
    def tickrec(*arguments, **options):
        return run(BIN / "tickrec", *arguments, env=clean_environment(tmp_path), **options)
    tickrec("init", tmp_path, "--gateways", "gw1:7400")
    old, new = tmp_path / "server.toml", tmp_path / "new.toml"
    old.write_text(old.read_text() + 'budget = "500GB"\nmark_share = 0.7\n')
    renew = ["token", "server", "--role", "server", "--dir", tmp_path]
    new.write_text(tickrec(*renew).stdout)
    settings = tomllib.loads(new.read_text())
    assert (settings["budget"], float(settings["mark_share"])) == ("500GB", 0.7)
    assert settings["token"] != tomllib.loads(old.read_text())["token"]
    tickrec("token", "ana", "--dir", tmp_path, "--config", new)

    room = tmp_path / "room.toml"
    room.write_text('recorders = ["rec1:7410", "rec2:7410"]\n' + room.read_text())
    new.write_text(tickrec("token", "room", "--role", "room", "--dir", tmp_path).stdout)
    assert "rec1:7410,rec2:7410" in tomllib.loads(new.read_text())["recorders"]

    old.write_text("")  # As a shell does, for `> server.toml`.
    assert "emptied" in tickrec(*renew, code=COULD_NOT_RUN).stderr


def test_a_rooms_new_file_has_the_addresses_that_were_added_to_the_old_one(tmp_path):
    def tickrec(*arguments):
        return run(BIN / "tickrec", *arguments, env=clean_environment(tmp_path))

    def renewed():
        new = tomllib.loads(tickrec("token", "room", "--role", "room", "--dir", tmp_path).stdout)
        return new["gateways"], new["recorders"]
    tickrec("init", tmp_path, "--gateways", "gw1:7400", "--recorders", "rec1:7410")
    room, server = tmp_path / "room.toml", tmp_path / "server.toml"
    room.write_text(room.read_text().replace("'gw1:7400'", "'gw1:7400', 'gw2:7400'")
                    .replace("'rec1:7410'", "'rec1:7410', 'rec2:7410'"))
    assert renewed() == (["gw1:7400", "gw2:7400"], ["rec1:7410", "rec2:7410"])
    server.write_text(server.read_text().replace("gw1:", "moved:"))
    assert renewed()[0] == ["moved:7400"]
    said = tickrec("token", "room", "--role", "room", "--dir", tmp_path).stderr
    assert "Kept rec2:7410" in said
    assert "Left out gw1:7400, gw2:7400" in said


def test_init_leaves_the_settings_of_a_cluster_whose_key_is_kept_elsewhere(tmp_path):
    init = (BIN / "tickrec", "init", tmp_path, "--gateways", "gw1:7400")
    run(*init, env=clean_environment(tmp_path))
    (tmp_path / "authority.key").unlink()
    before = {path: path.read_bytes() for path in tmp_path.glob("*.*") if path.is_file()}
    assert "overwritten" in run(*init, env=clean_environment(tmp_path), code=REFUSED).stderr
    assert {path: path.read_bytes() for path in before} == before


def test_a_rooms_token_does_not_open_the_session_of_another_room(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1)
    session = bytes.fromhex(Recorded(cluster, steps=100).session)
    token = tomllib.loads((cluster.folder / "room.toml").read_text())["token"]
    recorder = connect(cluster.recorders[0], token)
    info = b"\x0a\x10" + session
    for call, request in [("ListPieces", {1: session}), ("Store", {1: info}),
                          ("Keep", {1: b"\x22\x12" + info})]:
        for key in [{}, {90: b"another room's key"}]:
            code, why = recorder.call(call, {**request, **key})
            assert code == DENIED and "another room's" in why


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("teller", ["gateway", "recorders"])
def test_a_worker_that_missed_a_revocation_reruns_nothing_for_the_token(
        make_cluster, restarts, teller):
    cluster = make_cluster(recorders=3, gateways=1, workers=1)
    worker, [gateway] = cluster.servers["worker-1"], cluster.gateways
    mark = Recorded(cluster, 100, steps=200).marks[0]
    issued = issue(cluster, "engineer")

    def ask():
        return connect(worker, issued["token"]).call("Query", {1: mark.encode(), 2: b"report"})
    wait_until(lambda: ask()[0] == ANSWERED, "the worker re-runs the mark")

    worker.kill() if restarts else worker.signal(signal.SIGSTOP)
    wait_until(lambda: not cluster.json("status")["workers"], "the gateway misses the worker")
    cluster.tickrec("revoke", issued["id"])
    for server in [gateway, *cluster.recorders]:
        server.kill()
    worker.start() if restarts else worker.signal(signal.SIGCONT)
    wait_until(lambda: "hears no gateway" in ask()[1], "the worker declines")
    for server in cluster.recorders + ([gateway] if teller == "gateway" else []):
        server.start()
    wait_until(lambda: ask()[0] == DENIED, "the worker has heard")


def test_a_monitors_token_reads_only_metrics(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1)
    monitor = Client(cluster, "monitor")
    assert monitor.send("GET", "/metrics").status == 200
    monitor.json("GET", "marks", status=403)
    for server in cluster.gateways[0], cluster.recorders[0]:
        assert connect(server, monitor.token).call("Find")[0] == DENIED


def test_a_gateways_disk_keeps_a_revocation_through_a_rebuild(make_cluster):
    cluster = make_cluster(recorders=5, gateways=1)
    Recorded(cluster, 100, steps=200)
    [gateway], (survivor, *lost), leaver = cluster.gateways, cluster.recorders, Client(cluster)
    survivor.stop()
    wait_until(lambda: cluster.tickrec("revoke", leaver.token_id, code=None).returncode == 0,
               "it is revoked")
    note = gateway.data / "ledger-note"
    wait_until(lambda: leaver.token_id[:16].encode() in note.read_bytes(), "that is noted", 30)
    for server in gateway, *lost:
        server.kill()
    gateway.start()
    survivor.start()
    wait_until(lambda: cluster.tickrec("rebuild", code=None).returncode == 0, "it is rebuilt")
    leaver.connection.close()
    wait_until(lambda: cluster.tickrec("marks", code=None).returncode == 0, "the gateway answers")
    leaver.json("GET", "marks", status=401)
