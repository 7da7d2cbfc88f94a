"""What stands between a caller and a server: forwarded ports, proxies, names and switches."""
import http.client
import json
import re
import ssl
import tomllib

import pytest

from forwarding import Forwarder
from harness import COULD_NOT_RUN, wait_until


def dial(machine, host, port):
    connection = machine.socket()
    connection.connect((host, port))
    return connection


def unverified_tls(connection):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    return context.wrap_socket(connection)


@pytest.fixture
def server(lan):
    machine = lan.add("server")
    machine.shell("tickrec init . --gateways server:7400")
    machine.start("tickrec gateway --config server.toml --listen 0.0.0.0:7400 --data /srv/gateway")
    machine.env["TICKREC_CONFIG"] = "operator.toml"
    wait_until(lambda: machine.shell("tickrec status", code=None).returncode == 0, "it is up")
    return machine


@pytest.mark.parametrize("from_loopback", [True, False])
def test_a_command_gets_through(server, from_loopback):
    source, target = ("127.0.0.1", server.ip)[::1 if from_loopback else -1]
    listener = server.socket()
    listener.bind((source, 17400))
    listener.listen()
    forwarder = Forwarder(listener, lambda: dial(server, target, 7400))
    server.shell(f"tickrec status --gateways {source}:17400")
    forwarder.close()


def test_https_works_where_a_machines_own_name_leads_to_loopback(server):
    page = http.client.HTTPConnection("server")
    page.sock = unverified_tls(dial(server, "127.0.1.1", 7401))
    page.request("GET", "/")
    assert page.getresponse().status == 200


def test_the_api_reaches_its_gateway_on_every_address_of_a_machine_with_no_ipv6_loopback(lan):
    machine = lan.add("server")
    machine.shell("ip address del ::1/128 dev lo; tickrec init . --gateways server:7400 --copies 1")
    machine.start("tickrec gateway --config server.toml --listen [::]:7400 "
                  "--advertise server:20999")
    machine.start("tickrec recorder --config server.toml --listen server:7410 --data /srv/recorder")
    machine.env["TICKREC_CONFIG"] = "operator.toml"
    unknown = "ab" * 10
    wait_until(lambda: "no mark" in machine.shell(f"tickrec show {unknown}", code=None).stderr,
               "both are up")
    token = tomllib.loads((machine.folder / "operator.toml").read_text())["token"]
    api = http.client.HTTPConnection("server")
    api.sock = dial(machine, "127.0.0.1", 7401)
    api.request("POST", f"/api/v1/marks/{unknown}/widen", '{"before": "5s"}',
                {"Authorization": f"Bearer {token}"})
    assert api.getresponse().status == 404


@pytest.mark.parametrize("listen, stops", [("127.0.0.1:7400", False), ("0.0.0.0:7400", True)])
def test_a_web_certificate_that_lacks_its_key_is_named_at_the_start(lan, listen, stops):
    machine = lan.add("server")
    machine.shell("tickrec init . --gateways server:7400; mkdir data")
    settings = tomllib.loads((machine.folder / "server.toml").read_text())
    (machine.folder / "data/web.pem").write_text(settings["certificate"])
    gateway = machine.start(f"tickrec gateway --config server.toml --listen {listen} --data data")
    if stops:
        assert gateway.wait() == COULD_NOT_RUN
    else:
        wait_until(lambda: "gateway started" in gateway.log.read_text(), "it has started")
    assert "web.pem" in gateway.log.read_text()


def test_the_web_certificate_holds_for_each_name_in_the_settings(lan):
    machine = lan.add("server")
    machine.shell("tickrec init . --gateways gateway.studio.test:7400,10.0.0.7:7400,[fd00::7]:7400")
    gateway = machine.start("tickrec gateway --config server.toml --listen 0.0.0.0:7400 --data g")
    wait_until(lambda: "gateway started" in gateway.log.read_text(), "it has started")
    scraper = ssl.create_default_context(cafile=machine.folder / "g/web.pem")
    for name in "server", "gateway.studio.test", "10.0.0.7", "fd00::7":
        scraper.wrap_socket(dial(machine, machine.ip, 7401), server_hostname=name).close()
    with pytest.raises(ssl.SSLCertVerificationError):
        scraper.wrap_socket(dial(machine, machine.ip, 7401), server_hostname="other.studio.test")


def test_one_caller_behind_another_machines_proxy_does_not_spend_the_others_allowance(lan, server):
    proxy = http.client.HTTPConnection("server")
    proxy.sock = unverified_tls(dial(lan.add("proxy"), server.ip, 7401))

    def status(caller):
        proxy.request("GET", "/api/v1/me", headers={"X-Real-IP": caller})
        response = proxy.getresponse()
        response.read()
        return response.status

    assert any(status("10.1.0.1") == 429 for _ in range(100_000))
    for number in range(200):
        for _ in range(5):
            status("10.1.0.1")
        assert status(f"10.1.1.{number}") == 401


def test_status_names_the_links_of_a_recorder_whose_switch_port_drops_large_packets(lan, server):
    names = ["rec1", "rec2", "rec3"]
    for name in names:
        machine = lan.add(name)
        machine.shell("ip link set eth0 gso_max_segs 1")  # Or many segments pass as one packet.
        machine.start(f"tickrec recorder --config {server.folder}/server.toml --budget 1GB"
                      " --listen 0.0.0.0:7410 --data /srv/recorder")

    def status():
        return json.loads(server.shell("tickrec status --json").stdout)

    def lossy_links():
        said = [warning for warning in status()["warnings"] if "MTU" in warning]
        return sorted(re.findall(r"(rec\d):7410 to (rec\d):7410", "".join(said)))

    wait_until(lambda: sum(r["up"] for r in status()["recorders"]) == 3, "all are up")
    lan.switch.shell("ip link set rec2 mtu 1400")
    wait_until(lambda: len(lossy_links()) == 2, "both links are named")
    assert lossy_links() in ([("rec1", "rec2"), ("rec2", "rec3")],
                             [("rec2", "rec1"), ("rec3", "rec2")])
