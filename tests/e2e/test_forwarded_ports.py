"""Ports that are forwarded between loopback and the network."""
import http.client
import ssl

import pytest

from forwarding import Forwarder
from harness import wait_until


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
