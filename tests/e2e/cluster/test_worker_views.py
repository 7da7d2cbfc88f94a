"""A worker shows what the commands show, and stops work that nobody waits for."""
import http.client
import json
import signal
import time
from urllib.parse import quote

import pytest

from api_client import Client
from harness import BIN, DIFFERS, OK, Program, wait_until
from recordings import wait_until_kept
from workshop import Workshop, edited, mark_in, world

COUNTER = world("int steps = 0, hp = 100;", "++steps; if (n == 60) hp -= 10;")


@pytest.fixture
def shop(tmp_path):
    return Workshop(tmp_path)


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(recorders=3, gateways=1, workers=1)


def verified_mark(cluster, game, steps=100):
    mark = mark_in(cluster, game, steps, lead=steps)
    wait_until(lambda: cluster.json("show", mark)["proof"] == "verified", "it is verified")
    return mark


def send(api, method, view, body=None):
    api.connection.request(method, f"/api/v1/{view}", body,
                           {"Authorization": f"Bearer {api.token}"})


@pytest.mark.parametrize("fault, first_undrawn", [
    ("if (steps > 50) *nowhere = 1;", 51), ("*nowhere = 1;", 0),
    ("if (steps > 50) const_cast<int&>(hp) = 0;", 51)])
def test_a_fault_in_draw_is_not_blamed_on_a_step(shop, cluster, fault, first_undrawn):
    draw = f"void draw() const {{ tickrec::draw::circle(1, 1, 1, 0xff); {fault} }}"
    game = edited(COUNTER, "int steps", f"{draw} volatile int* nowhere = nullptr; int steps")
    views, api = f"marks/{verified_mark(cluster, shop.build(game))}/rerun", Client(cluster)
    seen = api.json("GET", f"{views}/inspect?path=steps&step=100")
    assert (seen["value"], seen["stopped"]) == (100, None)
    film = api.json("GET", f"{views}/frames?step=0&count=101")
    assert f"`draw` fails, so there are no shapes from step {first_undrawn} on" in film["stopped"]
    assert sum(bool(one["shapes"] or one["shared"]) for one in film["frames"]) == first_undrawn


def test_a_patched_world_is_not_called_verified(shop, cluster):
    original, patch = shop.build_all(COUNTER, edited(COUNTER, "-= 10", "-= 5"))
    views, api = f"marks/{verified_mark(cluster, original)}/rerun", Client(cluster)
    assert api.json("GET", f"{views}/inspect?path=hp")["verified"]
    send(api, "POST", f"{views}/inspect?path=hp", patch.read_bytes())
    seen = json.load(api.connection.getresponse())
    assert (seen["value"], seen["verified"]) == (95, False)
    changes = api.json("GET", f"{views}/history?path=hp&build={seen['build']}")["changes"]
    assert not changes[-1]["verified"]


def test_blame_and_inspect_show_one_play_of_a_patch_from_step_0(shop, cluster):
    original, patch = shop.build_all(COUNTER, edited(COUNTER, "-= 10", "-= 5"))
    views, api = f"marks/{mark_in(cluster, original, 200, lead=50)}/rerun", Client(cluster)
    for view in "inspect", "blame":
        send(api, "POST", f"{views}/{view}?path=hp&early=1", patch.read_bytes())
        assert str(json.load(api.connection.getresponse())["value"]) == "95", view


def test_a_step_is_inspected_though_its_messages_do_not_fit_in_the_answer(shop, cluster):
    game = edited(COUNTER, "++steps;", """++steps;
        for (int i = 0; n == 60 && i < 3000; ++i) tickrec::send_message(1, std::string(10000, 'a'));
        """)
    views, api = f"marks/{verified_mark(cluster, shop.build(game))}/rerun", Client(cluster)
    seen = api.json("GET", f"{views}/inspect?path=hp&step=60")
    assert seen["value"] == 90 and seen["messages"][-1]["text"] == "a" * 10000
    assert len(seen["messages"]) == 3000 - seen["more_messages"] < 3000


def test_the_marked_step_is_inspected_though_the_window_goes_on(shop, cluster):
    session = cluster.json("show", verified_mark(cluster, shop.build(COUNTER)))["session"]
    wait_until_kept(cluster, session, 100)
    mark = cluster.json("mark", session, "--step", 40, "--after", "1s")["id"]
    wait_until(lambda: cluster.tickrec("show", mark, code=None).returncode == OK, "it is listed")
    view, api = f"marks/{mark}/rerun/inspect?path=steps", Client(cluster)
    assert api.json("GET", view)["value"] == cluster.json("inspect", mark, "steps")["value"] == 40
    assert api.json("GET", f"{view}&to=60")["value"] == 60


def test_a_path_to_ignore_may_have_a_comma(shop, cluster):
    game = world("int hp = 100;", "Pool<int, 4>::made += 1; hp += 1;",
                 "template <class T, int N> struct Pool { static inline int made = 0; };")
    original, patch = shop.build_all(game, edited(game, "+= 1", "+= 2"))
    mark, api = verified_mark(cluster, original), Client(cluster)
    send(api, "POST", f"marks/{mark}/rerun/report?ignore=Pool%3Cint,%204%3E::made,hp",
         patch.read_bytes())
    assert json.load(api.connection.getresponse()).get("verdict") == "equivalent"
    cluster.tickrec("batch", mark, "--workers", "--build", patch, "--ignore", "hp",
                    "--ignore", "Pool<int, 4>::made")


def test_a_worker_drops_a_rerun_whose_caller_has_gone(shop, cluster):
    mark, worker = verified_mark(cluster, shop.build(COUNTER), 5000), cluster.workers[0]
    slow = shop.check("for _ = 1, 5e7 do end expect(true)")
    batch = Program(cluster.folder, "batch", [BIN / "tickrec", "batch", mark, "--workers", *slow],
                    cluster.env)
    wait_until(lambda: not worker.children(), "the worker is idle")
    cluster.programs.append(batch.start())
    wait_until(worker.children, "the worker has begun")
    batch.kill()
    wait_until(lambda: not worker.children(), "the worker has given up")


def test_a_rerun_outlasts_a_pause_of_its_worker(shop, cluster):
    mark, worker = verified_mark(cluster, shop.build(COUNTER)), cluster.workers[0]
    api = Client(cluster)
    slow = quote("function check() for _ = 1, 1e7 do end expect(true) end")
    wait_until(lambda: not worker.children(), "the worker is idle")
    send(api, "GET", f"marks/{mark}/rerun/report?check={slow}")
    wait_until(worker.children, "the worker has begun")
    worker.signal(signal.SIGSTOP)
    time.sleep(17)
    worker.signal(signal.SIGCONT)
    assert json.load(api.connection.getresponse()).get("verdict") == "identical"


def test_a_patch_that_differs_in_step_0_is_reported(shop, cluster):
    game, patch = shop.build_all(COUNTER, edited(COUNTER, "hp = 100", "hp = 70"))
    mark, api = verified_mark(cluster, game), Client(cluster)
    send(api, "POST", f"marks/{mark}/rerun/report", patch.read_bytes())
    for report in (json.load(api.connection.getresponse()),
                   cluster.json("rerun", mark, "--build", patch, "--hashes", code=DIFFERS)):
        assert (report["verdict"], report["first_difference"]["step"]) == ("differs", 0)


def test_a_long_history_does_not_keep_a_worker_from_stopping(shop, cluster):
    game = world("std::vector<Enemy> enemies{2000000}; int steps = 0;", "++steps;",
                 "struct Enemy { int hp = 1; bool is_boss = false; };", ["vector"])
    views, api = f"marks/{verified_mark(cluster, shop.build(game), 5000)}/rerun", Client(cluster)
    api.json("GET", f"{views}/inspect?path=steps")
    asker = Client(cluster)
    send(asker, "GET", f"{views}/history?path=enemies")
    api.connection = http.client.HTTPConnection(cluster.workers[0].http)
    wait_until(lambda: "worker_running 1" in api.send("GET", "/metrics").text, "it has begun")
    assert cluster.workers[0].stop() == 0
