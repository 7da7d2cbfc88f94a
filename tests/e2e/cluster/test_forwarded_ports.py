"""Ports that are forwarded between loopback and the network."""
import http.client
import ssl
import tomllib

import pytest

from forwarding import Forwarder
from harness import COULD_NOT_RUN, wait_until


def dial(machine, host, port):
    connection = machine.socket()
    connection.connect((host, port))
    return connection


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
    unverified = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    unverified.check_hostname, unverified.verify_mode = False, ssl.CERT_NONE
    page = http.client.HTTPConnection("server")
    page.sock = unverified.wrap_socket(dial(server, "127.0.1.1", 7401))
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
