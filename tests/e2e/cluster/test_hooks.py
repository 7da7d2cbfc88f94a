"""Webhooks reach a real receiver, signed, whoever fails on the way."""
import contextlib
import json
import time

import pytest

from api_client import Client
from harness import CHECK_FAILED, COULD_NOT_RUN, REFUSED, wait_until
from outsiders import Receiver
from recordings import Recorded
from workshop import INPUT, Workshop, mark_in, world

NOTE = '<!channel> "壊れた" & <https://a.example|here> @all [a](b)'


@pytest.fixture
def receiver(tmp_path):
    with contextlib.closing(Receiver(tmp_path / "receiver")) as started:
        yield started


def wait_for_hook(cluster, hook, condition):
    def look():
        listed = cluster.json("hook", "list", code=None).get("hooks", [])
        return next((each for each in listed if each["id"] == hook and condition(each)), None)
    return wait_until(look, "the hook has come that far")


def test_a_marks_whole_life_is_told(make_cluster, receiver):
    cluster = make_cluster(recorders=3, gateways=1, workers=1, web_url="https://marks.example/a/")
    hook = receiver.add_hook(cluster, "all")
    receiver.add_hook(cluster, "chat", "--format=Slack", "--events=mark.saved, mark.edited")
    room = Recorded(cluster, 100, steps=200, note=NOTE)
    [mark] = room.marks
    link = f"https://marks.example/a/marks/{mark}"

    [saved] = receiver.wait_for("all", "mark.saved")
    assert saved["link"] == link
    assert saved["mark"].items() >= {"id": mark, "note": NOTE, "step": 100, "origin": "press",
                                     "room": room.name, "purged": False}.items()
    receiver.wait_for("all", "mark.verified")
    cluster.tickrec("edit", mark, "--owner=ana", "--add-tag=ui")
    [edited] = receiver.wait_for("all", "mark.edited")
    assert (edited["by"], edited["mark"]["owner"]) == ("operator", "ana")
    assert edited["changes"] == {"owner": "ana", "tags": edited["mark"]["tags"]}
    assert "ui" in edited["mark"]["tags"]
    wait_until(lambda: len(receiver.taken("chat")) == 2, "chat is told of the edit")
    cluster.tickrec("edit", mark, "--owner=ana")
    cluster.tickrec("release", mark)
    cluster.tickrec("release", "--undo", mark)
    cluster.tickrec("release", "--now", mark)
    assert receiver.wait_for("all", "mark.released", 2)[1]["mark"] == {"id": mark, "purged": True}
    listed = wait_for_hook(cluster, hook, lambda each: each["waiting"] == 0)
    assert (listed["delivered"], listed["failure"]) == (6, None)
    assert [(each["data"]["sequence"], each["type"][5:]) for each in receiver.taken("all")] == list(
        enumerate(["saved", "verified", "edited", "released", "restored", "released"], 1))

    told, _ = receiver.taken("chat")
    heading, words = (block["text"] for block in told["blocks"])
    assert heading["text"] == f"*<{link}|Mark {mark[:8]} saved>*"
    assert words["type"] == "plain_text" and words["text"].endswith(NOTE)
    assert "壊れた" in told["text"] and link in told["text"]
    assert not any(live in told["text"] for live in ("<", "@all", "]("))


def test_a_rule_tells_of_incidents_that_it_does_not_mark(make_cluster, receiver, tmp_path_factory):
    cluster = make_cluster(recorders=3, gateways=1, workers=1)
    shop = Workshop(tmp_path_factory.mktemp("shop"))
    game = shop.build(world("bool broken = false;", "broken ^= !actions.empty();"))
    receiver.add_hook(cluster, "rules", "--events=rule.fired")
    check = shop.check("expect(not w.broken, 'it broke')")
    rule = cluster.json("rule", "add", check[1], "--every=500ms", "--most-marks=1")["id"]
    mark_in(cluster, game, 100, [(step, INPUT, 1, "flip") for step in (5, 6, 50, 51)])
    fired = receiver.wait_for("rules", "rule.fired", 2)
    assert sorted(each["incident"]["first_step"] for each in fired) == [5, 50]
    assert all("it broke" in each["incident"]["message"] for each in fired)
    assert fired[0]["link"] == f"http://{cluster.gateways[0].http}/?tag=rule-{rule}"


def test_events_outlast_an_outage_and_every_gateway(cluster, receiver):
    hooks = {name: receiver.add_hook(cluster, name) for name in ("down", "hung", "well")}
    receiver.answer("down", 503)
    receiver.answer("hung", "hang")
    marks = {*Recorded(cluster, 50, 100, 150, steps=200).marks}
    receiver.wait_for("well", "mark.saved", 3)
    failing = wait_for_hook(cluster, hooks["down"], lambda each: each["failure"])
    assert "503" in failing["failure"] and failing["waiting"] == 3
    assert "503" in cluster.tickrec("hook", "list").stdout
    wait_until(lambda: receiver.requests("hung"), "an event is on its way")

    for gateway in cluster.gateways:
        gateway.kill()
    room = cluster.room("--steps=200", "--unpaced", "--players=2", "--mark=100")
    marks.add(room.wait_for("answer")[0]["mark"])
    for name in hooks:
        receiver.answer(name, 204)
    cluster.gateways[1].start()
    for name, hook in hooks.items():
        wait_for_hook(cluster, hook, lambda each: each["delivered"] == 4 and not each["failure"])
        assert sorted(each["data"]["mark"]["id"] for each in receiver.taken(name)) == sorted(marks)
        assert len({each["headers"]["webhook-id"] for each in receiver.requests(name)}) == 4


def test_a_test_says_what_the_receiver_answered(shared_cluster, receiver):
    cluster, hook = shared_cluster, receiver.add_hook(shared_cluster, "tried")
    assert "answered 204" in cluster.tickrec("hook", "test", hook).stdout
    [request] = receiver.requests("tried")
    assert request["payload"]["type"] == "hook.tested"
    assert request["headers"]["content-type"] == "application/json"
    assert abs(int(request["headers"]["webhook-timestamp"]) - time.time()) < 300

    receiver.answer("tried", 307)
    assert "not followed" in cluster.tickrec("hook", "test", hook, code=CHECK_FAILED).stdout
    assert receiver.requests("elsewhere") == []
    (receiver.folder / "tried.secret").write_text("whsec_" + "A" * 44)
    cluster.tickrec("hook", "test", hook, code=CHECK_FAILED)
    assert receiver.requests("tried")[-1]["payload"] is None

    assert hook in cluster.tickrec("hook", "add", f"{receiver.url}/tried", code=REFUSED).stderr
    cluster.tickrec("hook", "remove", hook)
    for action in ("test", "remove"):
        assert "no hook" in cluster.tickrec("hook", action, hook, code=COULD_NOT_RUN).stderr


def test_a_receiver_needs_a_trusted_certificate(shared_cluster):
    hook = shared_cluster.json("hook", "add", f"https://{shared_cluster.gateways[0].http}/")["id"]
    assert "certificate" in shared_cluster.json("hook", "test", hook, code=CHECK_FAILED)["failure"]
    shared_cluster.tickrec("hook", "remove", hook)


def test_only_operators_have_hooks_and_nobody_is_shown_a_secret(shared_cluster, receiver):
    cluster, operator = shared_cluster, Client(shared_cluster, "operator")
    wanted = {"url": f"{receiver.url}/private-path", "name": "tickets", "events": ["mark.failed"]}
    added = operator.json("POST", "hooks", wanted, 201)
    (receiver.folder / "private-path.secret").write_text(added["secret"])
    assert operator.json("POST", f"hooks/{added['id']}/test")["delivered"]
    receiver.wait_for("private-path", "hook.tested")

    [listed] = operator.json("GET", "hooks")["hooks"]
    assert (listed["origin"], listed["name"]) == (receiver.url, "tickets")
    shown = [json.dumps(listed), cluster.tickrec("hook", "list").stdout,
             operator.send("GET", "/metrics").text,
             *(server.log.read_text() for server in cluster.servers.values())]
    assert not any(secret in text for text in shown for secret in ("private-path", added["secret"]))

    for role in ("engineer", "server", "room", "monitor"):
        other = Client(cluster, role)
        for method, path in [("GET", ""), ("POST", ""), ("DELETE", f"/{added['id']}"),
                             ("POST", f"/{added['id']}/test")]:
            other.json(method, f"hooks{path}", status=403)
        for words in (["list"], ["add", receiver.url], ["remove", added["id"]]):
            said = cluster.tickrec("hook", *words, "--token", other.token, code=COULD_NOT_RUN)
            assert "may not" in said.stderr
    for wrong in ({"url": "file:///a"}, {"url": "chat.example"}, {"events": ["saved"]},
                  {"events": []}, {"format": "xml"}, {"secret": "mine"}):
        operator.json("POST", "hooks", {"url": receiver.url, **wrong}, 400)
    operator.json("DELETE", f"hooks/{added['id']}")
    assert operator.json("GET", "hooks")["hooks"] == []


def test_a_restarted_gateway_sends_what_waited(make_cluster, receiver):
    cluster = make_cluster(recorders=3, gateways=1)
    hook = receiver.add_hook(cluster, "late")
    receiver.answer("late", "hang")
    [mark] = Recorded(cluster, 100, steps=200).marks
    wait_until(lambda: receiver.requests("late"), "the event is on its way")
    assert cluster.gateways[0].stop() == 0
    receiver.answer("late", 204)
    cluster.gateways[0].start()
    assert receiver.wait_for("late", "mark.saved")[0]["mark"]["id"] == mark
    wait_for_hook(cluster, hook, lambda each: each["waiting"] == 0)
