"""A rule marks each new incident once, up to its cap, whichever server is lost."""
import time
from unittest.mock import ANY

import pytest

from harness import CHECK_FAILED, COULD_NOT_RUN, REFUSED, wait_until
from test_clocks import FAKETIME
from workshop import INPUT, Workshop, mark_in, serve, world


@pytest.fixture
def shop(tmp_path_factory):
    return Workshop(tmp_path_factory.mktemp("shop"))


def add(cluster, check, *options):
    return cluster.json("rule", "add", check[1], "--every=500ms", *options)["id"]


def wait_for_rule(cluster, rule, condition=bool):
    def look():
        listed = cluster.json("rule", "list", code=None).get("rules", [])
        return next((each for each in listed if each["id"] == rule and condition(each)), None)
    return wait_until(look, "the rule has come that far")


def has_settled(steps):
    return lambda rule: (rule["steps"]["covered"] + rule["steps"]["uncovered"] >= steps
                         and rule["marks_waiting"] == 0)


def marked_steps(cluster, rule):
    listed = cluster.json("marks", f"--tag=rule-{rule}", "--limit=0")["marks"]
    return sorted(each["step"] for each in listed)


def wait_for_end(cluster, session, last_step):
    def has_ended(each):
        return (each["id"] == session and not each["live"]
                and each["kept"] and each["kept"][-1]["last"] == last_step)
    return wait_until(lambda: next(filter(has_ended, cluster.json("sessions")["sessions"]), None),
                      "the session has ended")


def play_100_steps(cluster, **environment):
    room = cluster.room("--world-mb=1", "--step-cpu-ms=0", "--steps=100", "--unpaced",
                        **environment)
    assert room.wait() == 0
    return room.wait_for("started")[0]["session"]


def test_it_sweeps_new_steps_and_says_what_it_covered(shop, make_cluster):
    cluster = make_cluster(recorders=3, gateways=1, workers=1)
    game = shop.build(world("bool broken = false;", "broken ^= !actions.empty();"))
    # The first round ends with step 8999.
    flips = [(step, INPUT, 1, "flip") for step in (5, 6, 8990, 9010, 9500, 9501)]
    old = cluster.json("show", mark_in(cluster, game, 100, flips[:2]))["session"]
    wait_for_end(cluster, old, 100)
    whole = add(cluster, shop.check("expect(not w.broken, 'broken')"), "--game=game")
    capped = add(cluster, shop.check("expect(not w.broken)"), "--most-marks=2")
    counting = add(cluster, shop.check("expect(seen ~= 9700) seen = seen + 1", "local seen = 0"))
    misspelt = add(cluster, shop.check("expect(step.number < 70 or w.borken)"))
    elsewhere = add(cluster, shop.check("expect(false)"), "--game=another")
    mark_in(cluster, game, 9999, flips)

    found = {rule: wait_for_rule(cluster, rule, has_settled(10_000))
             for rule in (whole, capped, counting, misspelt)}
    made = sum(each["marks_made"] for each in found.values())
    wait_until(lambda: cluster.json("marks", "--tag=rule")["total"] >= made, "all are listed")
    assert [marked_steps(cluster, rule) for rule in found] == \
        [[5, 8990, 9500], [5, 8990], [9700], []]
    assert [(each["steps"]["covered"], each["incidents"], each["marks_made"])
            for each in found.values()] == [(10_000, 3, 3), (10_000, 3, 2), (10_000, 1, 1),
                                            (70, 0, 0)]
    assert wait_for_rule(cluster, elsewhere)["steps"]["covered"] == 0
    said = cluster.tickrec("rule", "list").stdout
    assert "steps 70 to 9999" in said and "borken" in said and old[:12] not in said

    cluster.json("rule", "remove", whole)
    assert whole not in cluster.tickrec("rule", "list").stdout
    assert "no rule" in cluster.tickrec("rule", "remove", whole, code=COULD_NOT_RUN).stderr
    again = cluster.json("sweep", *shop.check("expect(not w.broken, 'broken')"), "--mark",
                         code=CHECK_FAILED)
    assert (len(again["incidents"]), again["marks_made"]) == (4, 1)


def calendar(offset):
    return {"LD_PRELOAD": FAKETIME[0], "FAKETIME": offset, "FAKETIME_DONT_FAKE_MONOTONIC": "1"}


@pytest.mark.skipif(not FAKETIME, reason="libfaketime is not installed")
def test_a_room_that_no_round_finds_live_is_covered_or_named_whatever_its_date(shop, make_cluster):
    cluster = make_cluster(recorders=3, gateways=1, workers=1)
    old = [wait_for_end(cluster, play_100_steps(cluster, **calendar(offset)), 100)
           for offset in ("-1d", "+1d")]
    rule = add(cluster, shop.check("expect(step.number ~= 50)"))
    narrow = add(cluster, shop.check("expect(true)"), "--most-sessions=1")
    cluster.gateways[0].kill()
    new = play_100_steps(cluster, **calendar("-2d"))
    cluster.gateways[0].start()
    cluster.wait_ready()
    assert wait_for_end(cluster, new, 100)["started_unix_ms"] < old[0]["started_unix_ms"]

    assert wait_for_rule(cluster, rule, has_settled(101))["steps"] == \
        {"covered": 101, "unverified": ANY, "waiting": 0, "uncovered": 0, "not_kept": 0}
    wait_until(lambda: marked_steps(cluster, rule), "the mark is listed")
    assert [(mark["session"], mark["step"]) for mark in cluster.json("marks")["marks"]] == \
        [(new, 50)]
    left_out = {"sessions": 2, "until_unix_ms": old[0]["started_unix_ms"]}
    wait_for_rule(cluster, narrow, lambda now: now["left_out"] == left_out)
    assert cluster.tickrec("rule", "list").stdout.count("2 past --most-sessions") == 1


def test_it_passes_over_an_incident_that_its_check_has_marked(shop, make_cluster):
    cluster = make_cluster(recorders=3, gateways=1)
    check = shop.check("expect(step.number ~= 50)")
    rule = add(cluster, check)
    wait_for_end(cluster, play_100_steps(cluster), 100)
    cluster.tickrec("sweep", *check, "--here", "--mark", code=CHECK_FAILED)
    [mark] = wait_until(lambda: cluster.json("marks")["marks"], "the mark is listed")
    cluster.add("worker").start()
    found = wait_for_rule(cluster, rule, has_settled(101))
    assert [incident["mark"] for incident in found["newest_incidents"]] == [mark["id"]]
    assert (found["marks_made"], cluster.json("marks")["total"]) == (0, 1)


def test_it_outlives_each_server_and_marks_nothing_twice(shop, make_cluster):
    cluster = make_cluster(recorders=5, gateways=2, workers=2)
    rule = add(cluster, shop.check("expect(step.number % 75 > 30)"), "--most-marks=1000")
    room = cluster.room("--world-mb=1", "--step-cpu-ms=0", "--steps-per-s=30")

    def wait_for_another_mark():
        made = wait_for_rule(cluster, rule)["marks_made"]
        wait_for_rule(cluster, rule, lambda now: now["marks_made"] > made)

    wait_for_another_mark()
    for server in [*cluster.gateways, cluster.workers[0], cluster.recorders[0]]:
        server.kill()
        wait_for_another_mark()
        server.start()
        cluster.wait_ready()
    assert [gateway.stop() for gateway in cluster.gateways] == [0, 0]
    room.stop()
    for gateway in cluster.gateways:
        gateway.start()
    cluster.wait_ready()

    def is_all_marked(now):
        [session] = cluster.json("sessions")["sessions"]
        steps = session["report"]["steps"] + 1
        return (not session["live"] and now["steps"]["covered"] == steps
                and marked_steps(cluster, rule) == list(range(0, steps, 75))
                and now["marks_made"] == now["incidents"] == len(range(0, steps, 75)))
    wait_for_rule(cluster, rule, is_all_marked)


def test_it_leaves_half_the_share_to_testers(shop, make_cluster):
    cluster = make_cluster(recorders=3, gateways=1, workers=1, mark_share=0.01)
    rule = add(cluster, shop.check("expect(step.number ~= 50)"))
    room = cluster.room("--world-mb=12", "--unique-percent=100", "--steps=100", "--unpaced")
    session = room.wait_for("started")[0]["session"]
    found = wait_for_rule(cluster, rule, has_settled(101))
    assert (found["incidents"], found["marks_made"]) == (1, 0) and "share" in found["mark_trouble"]
    cluster.tickrec("mark", session, "--step=50")


def test_mistakes_are_refused(shop, make_cluster):
    cluster = make_cluster(recorders=3, gateways=1)
    good = shop.check("expect(true)")
    for words, said in [(["add"], "name the check"), (["drop"], "not add, list or remove"),
                        (["add", shop.check("if ?")[1]], "check.lua:3"),
                        (["add", shop.check("-" * 70_000)[1]], "the limit is"),
                        (["add", good[1], "--most-marks=1001"], "at most 1000"),
                        (["add", good[1], "--most-sessions=0"], "from 1 to"),
                        (["add", good[1], "--build=xyz"], "take an id"),
                        (["remove", "12"], "by its id"), (["list", "--game=x"], "only for")]:
        assert said in cluster.tickrec("rule", *words, code=COULD_NOT_RUN).stderr
    rule, *_ = [add(cluster, good) for _ in range(16)]
    assert "up to 16" in cluster.tickrec("rule", "add", good[1], code=REFUSED).stderr
    cluster.room("--steps=100", "--unpaced")
    wait_for_rule(cluster, rule, lambda now: (now["steps"]["waiting"], now["trouble"])
                  == (101, "no worker is up"))


def test_a_session_that_came_and_went_with_no_gateway_up_is_owned_up_to(shop, make_cluster):
    cluster = make_cluster(recorders=3, gateways=1, workers=1, budget="30MB", start_share=0)
    rule = add(cluster, shop.check("expect(true)"), "--game=game")
    assert wait_for_rule(cluster, rule)["newest_unseen"] == []
    cluster.gateways[0].stop()
    stored_unix_ms = time.time() * 1000
    serve(shop.build(world("int hp = 1;", "")), "", 100, [], 50,
          {**cluster.env, "TICKREC_CONFIG": str(cluster.folder / "room.toml")})
    cluster.spawn("recorder-load", "fill", 60_000_000, TICKREC_CONFIG=str(cluster.config)).wait()
    cluster.gateways[0].start()
    cluster.wait_for_ledger()
    unseen = wait_until(lambda: wait_for_rule(cluster, rule)["newest_unseen"], "it owns up")
    assert unseen[0]["from_unix_ms"] < stored_unix_ms < unseen[-1]["until_unix_ms"]
