"""The HTTP API: its routes, and who may use them."""
import http.client
import signal
import socket

import pytest

from api_client import Client
from ashfall import start_bots, start_room
from harness import COULD_NOT_RUN, wait_until
from recordings import Recorded


@pytest.fixture
def cluster(shared_cluster):
    return shared_cluster


def test_a_mark_is_found_edited_widened_and_released(cluster):
    room, api = Recorded(cluster, 200, 400, 600, note="a <b>bold</b> claim"), Client(cluster)
    listed, after = [], ""
    for _ in room.marks:
        page = api.json("GET", f"marks?text=%3Cb%3Ebold+claim&limit=1&after={after}")
        listed, after = listed + [page["marks"][0]["id"]], page["next"]
    assert (sorted(listed), after) == (sorted(room.marks), "")

    mark = f"marks/{room.marks[0]}"
    assert api.json("PATCH", mark, {"status": "open"})["facts"]["status"] == "open"
    assert {"by": "an-engineer"}.items() <= api.json("GET", mark)["edits"][-1].items()
    assert api.json("POST", f"{mark}/widen", {"before": "5s"})["first_step"] == 50
    timeline = api.json("GET", f"sessions/{room.session}/timeline?first=0&last=300")
    assert timeline["checkpoints"][0] == {"step": 0, "kind": "base"} and not timeline["gaps"]
    assert api.json("GET", f"{mark}/timeline")["runnable"]["first"] <= 50
    api.json("GET", f"{mark}/thumbnail", status=404)

    made = api.json("POST", f"sessions/{room.session}/marks", {"step": 900}, status=201)
    assert api.json("GET", f"marks/{made['id']}")["tester"] == "an-engineer"
    api.json("POST", "releases", {"marks": [made["id"]], "dryrun": True}, status=400)
    assert api.json("DELETE", f"marks/{made['id']}") == {"released": [made["id"]], "changed": []}
    assert api.json("GET", f"marks/{made['id']}")["state"] == "released"


def test_a_marks_screenshots_and_its_rerun_are_served(make_cluster):
    cluster = make_cluster(workers=1)
    room = start_room(cluster, "--first-storm-s", 3)
    bots = start_bots(cluster, room, "--players", 24, "--screenshot-clients", 3)
    mark, api = f"marks/{bots.wait_for('answered')[0]['mark']}", Client(cluster)
    shots = wait_until(lambda: api.json("GET", f"{mark}/timeline")["screenshots"], "they are held")
    for path in [f"{mark}/thumbnail", f"sessions/{room.session}/images/{shots[0]['image']}"]:
        image = api.send("GET", f"/api/v1/{path}")
        assert (image.getheader("Content-Type"), image.content[1:4]) == ("image/png", b"PNG")
    assert api.json("GET", f"{mark}/rerun/report")
    assert api.json("GET", f"{mark}/rerun/report?ignore=a,b&afresh=1")["verdict"] == "identical"
    api.json("GET", f"{mark}/rerun/nonsense", status=400)


@pytest.mark.parametrize("role, method, path", [
    ("room", "GET", "marks"), ("room", "GET", "sessions/00"), ("room", "GET", "status"),
    ("room", "PATCH", "marks/00"), ("room", "GET", "marks/00/rerun/frames"),
    ("server", "DELETE", "marks/00"), ("server", "POST", "sessions/00/marks"),
    ("engineer", "PUT", "recorders/recorder-1/drain"), ("engineer", "DELETE", "tokens/00")])
def test_each_role_is_refused_what_it_may_not_do(cluster, role, method, path):
    assert Client(cluster, role).json(method, path, status=403)["error"]["cause"] == "denied"


def test_nothing_but_health_is_served_without_a_good_token(cluster):
    api = Client(cluster)
    for authorization in ["", "Bearer nonsense", f"Bearer {api.token[:-4]}AAAA"]:
        for path in ["/api/v1/marks", "/metrics"]:
            assert api.send("GET", path, Authorization=authorization).status == 401
    cookie = f"token={api.token}"
    assert api.send("GET", "/api/v1/me", Authorization="", Cookie=cookie).status == 401
    assert api.send("GET", "/health", Authorization="").text == "ok\n"


def test_another_site_is_refused_even_with_a_token(cluster):
    api = Client(cluster)
    for headers in [{"Origin": "https://elsewhere.example"}, {"Sec-Fetch-Site": "cross-site"}]:
        response = api.send("GET", "/api/v1/marks", **headers)
        assert response.status == 403 and not response.getheader("Access-Control-Allow-Origin")
    own = f"http://{cluster.gateways[0].http}"
    assert api.send("GET", "/api/v1/marks", Origin=own).status == 200


def test_a_revoked_token_is_refused_everywhere(cluster):
    api = Client(cluster, gateway=1)
    api.json("GET", "me")
    cluster.tickrec("revoke", api.token_id, "--gateways", cluster.gateways[0].listen)
    wait_until(lambda: api.send("GET", "/api/v1/me").status == 401, "the other gateway knows")
    assert "revoked" in cluster.tickrec("marks", "--token", api.token, code=COULD_NOT_RUN).stderr


def test_a_server_that_has_just_started_refuses_a_revoked_token(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1, workers=1)
    api = Client(cluster)
    cluster.tickrec("revoke", api.token_id)

    def first_status(server, path):
        api.connection = http.client.HTTPConnection(server.http)
        try:
            return api.send("GET", path).status
        except ConnectionRefusedError:
            return None
    for server in cluster.servers.values():
        wait_until(lambda: first_status(server, "/metrics") == 401, f"{server.name} knows")
    for server, path in [(cluster.workers[0], "/metrics"), (cluster.recorders[0], "/metrics"),
                         (cluster.gateways[0], "/metrics"), (cluster.gateways[0], "/api/v1/me")]:
        server.kill()
        server.start()
        assert wait_until(lambda: first_status(server, path), f"{server.name} listens") == 401


def test_an_edit_that_was_given_up_does_not_undo_a_later_one(make_cluster):
    cluster = make_cluster(recorders=3, gateways=2)
    mark, = Recorded(cluster, 100, steps=200).marks
    paused, other = Client(cluster), Client(cluster, gateway=1)
    paused.json("GET", f"marks/{mark}")
    cluster.gateways[0].signal(signal.SIGSTOP)
    paused.connection.request("PATCH", f"/api/v1/marks/{mark}", '{"status": "fixed"}',
                              {"Authorization": f"Bearer {paused.token}"})
    paused.connection.sock.shutdown(socket.SHUT_WR)  # A close, as far as the gateway can tell.
    other.json("PATCH", f"marks/{mark}", {"status": "reopened"})
    cluster.gateways[0].signal(signal.SIGCONT)
    answer = paused.connection.getresponse()
    assert answer.status == 503 and b"nothing was done" in answer.read()
    assert other.json("GET", f"marks/{mark}")["facts"]["status"] == "reopened"


def test_an_edit_that_the_network_delays_does_not_undo_a_later_one(cluster):
    mark, = Recorded(cluster, 100, steps=200).marks
    late, other = Client(cluster), Client(cluster)
    body = b'{"status": "fixed"}'
    late.connection.request("PATCH", f"/api/v1/marks/{mark}", None,
                            {"Authorization": f"Bearer {late.token}", "Content-Length": len(body)})
    other.json("PATCH", f"marks/{mark}", {"status": "reopened"})
    late.connection.send(body)  # Its sender's close is still on its way.
    late.connection.getresponse().read()
    assert other.json("GET", f"marks/{mark}")["facts"]["status"] == "reopened"


def test_bad_requests_get_clear_refusals(cluster):
    api = Client(cluster)
    for path in ["marks?limit=many", "marks?state=odd", "marks?after=x", "marks/%zz", "marks/xyz",
                 "marks?text=" + "a" * 5000, "sessions/00/timeline?first=9&last=1"]:
        api.json("GET", path, status=400)
    for body in ["{", "[]", "[" * 100_000, '{"marks": 3}', " " * (1 << 21)]:
        api.json("POST", "releases", body, status=400)
    for path in ["/api/v1/nothing", "/../../bin/tickrec", "/%2e%2e/%2e%2e/a.js", "/a%2f..%2fb.js"]:
        assert api.send("GET", path).status == 404

    host, port = cluster.gateways[0].http.split(":")
    for request in [b"nonsense\r\n\r\n", b"GET / HTTP/1.1\r\nX: " + b"x" * 20_000 + b"\r\n\r\n"]:
        with socket.create_connection((host, int(port))) as raw:
            raw.sendall(request)
            assert raw.recv(100).startswith(b"HTTP/1.1 400")


def test_a_slip_in_a_request_is_refused_and_never_ignored(cluster):
    api, [mark] = Client(cluster), Recorded(cluster, 100, steps=200).marks
    for path in ["marks?older-than=30d", "marks?tag=a&tag=b", "marks?proof=verfied",
                 "marks?older_than=3m",
                 "marks?usage=yes", "marks?text=caf%E9", "sessions?live=1", "sessions?room=a",
                 f"marks/{mark}/rerun/report?chek=x", f"marks/{mark}/rerun/report?check=",
                 f"marks/{mark}/rerun/report?step=50", f"marks/{mark}/rerun/inspect?check=x"]:
        api.json("GET", path, status=400)
    api.json("POST", f"marks/{mark}/rerun/report", "", status=400)
    api.json("PATCH", f"marks/{mark}", {"onwer": "ana"}, status=400)
    api.json("PATCH", f"marks/{mark}", {"proof": "verified"}, status=400)
    api.json("POST", "releases?dry_run=true", {"marks": [mark]}, status=400)
    api.json("DELETE", f"marks/{mark}?dry_run=true", status=400)
    api.json("DELETE", f"marks/{mark}", {"dry_run": True}, status=400)
    assert api.json("GET", f"marks?id={mark}&state=Held&proof=Saved")["total"] == 1
    twice = api.json("POST", "releases", {"marks": [mark, mark[:12]], "dry_run": True})
    assert twice["would_release"] == [mark]


def test_only_a_tokens_id_is_reported_as_revoked(cluster):
    api, operator = Client(cluster), Client(cluster, "operator")
    for mistake in ["an-engineer", api.token_id[:8], api.token]:
        operator.json("DELETE", f"tokens/{mistake}", status=400)
        assert mistake not in cluster.tickrec("revoke", mistake, code=COULD_NOT_RUN).stderr
    operator.json("DELETE", f"tokens/{api.token_id.upper()}")
    wait_until(lambda: api.send("GET", "/api/v1/me").status == 401, "it is revoked")


def test_a_gateway_that_cannot_reach_its_advertised_address_widens(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1)
    [mark] = Recorded(cluster, 200).marks
    gateway = cluster.gateways[0]
    gateway.kill()
    gateway.arguments.append(f"--advertise={cluster.ip}:20999")
    gateway.start()
    cluster.wait_for_ledger()
    assert Client(cluster).json("POST", f"marks/{mark}/widen", {"before": "5s"})["first_step"] == 50


def test_metrics_count_no_share_of_a_drained_recorder(make_cluster):
    cluster = make_cluster(recorders=4, gateways=1)
    cluster.tickrec("drain", "recorder-4")
    lines = Client(cluster).send("GET", "/metrics").text.splitlines()
    empty = [line for line in lines if "recorder_share_bytes{" in line and line.endswith(" 0")]
    assert len(empty) == 1 and "recorder-4" in empty[0]


def test_metrics_name_every_recorder(cluster):
    lines = Client(cluster).send("GET", "/metrics").text.splitlines()
    assert sum(line.startswith("tickrec_recorder_budget_bytes{") for line in lines) == 5
    assert "# TYPE tickrec_repairs_done_total counter" in lines
    assert 'tickrec_marks{state="lost"} 0' in lines


def test_a_route_has_every_field_of_show(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1)
    [mark] = Recorded(cluster, 100, steps=200).marks
    session = cluster.json("show", mark)["session"]
    for kind, name in ("marks", mark), ("sessions", session):
        def agree():
            shown, got = cluster.json("show", name), Client(cluster).json("GET", f"{kind}/{name}")
            assert shown.keys() <= got.keys()
            return got["drops"] is not None and got["drops"] == shown["drops"]
        wait_until(agree, "both have the room's last report")


def test_a_field_that_is_given_twice_releases_nothing(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1)
    [mark], api = Recorded(cluster, 100, steps=200).marks, Client(cluster)
    api.connection.request("POST", "/api/v1/releases",
                           f'{{"marks": ["{mark}"], "dry_run": true, "dry_run": false}}',
                           {"Authorization": f"Bearer {api.token}"})
    assert api.connection.getresponse().status == 400
    assert cluster.json("marks")["total"] == 1
