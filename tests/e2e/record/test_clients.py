"""What Ashfall's bots saw and sent, matched to the room's steps, on bad networks and overloaded."""
import json
import os
import signal
import struct
import zlib
from collections import Counter
from pathlib import Path

import pytest

from ashfall import play_until, start_bots, start_room
from duel import Desk
from harness import wait_until

# The dashboard's digits, as games/ashfall/bots/screen.cpp draws them.
GLYPHS = [0o75557, 0o26227, 0o71747, 0o71717, 0o55711, 0o74717, 0o74757, 0o71111, 0o75757, 0o75717]
WHITE = 5


def step_on_dashboard(png):
    """Reads the step number off the picture itself."""
    chunks, rest = {}, png[8:]
    while rest:
        size, name = struct.unpack(">I4s", rest[:8])
        chunks[name], rest = chunks.get(name, b"") + rest[8:8 + size], rest[12 + size:]
    width, height, bits = struct.unpack(">IIB", chunks[b"IHDR"][:9])
    assert bits == 4
    rows = zlib.decompress(chunks[b"IDAT"])  # Each starts with a filter byte, always "none".

    def digit(left):
        dots = [rows[(height - 16 + dot // 3 * 2) * (width // 2 + 1) + 1 + left // 2 + dot % 3]
                >> 4 == WHITE for dot in range(15)]
        return str(GLYPHS.index(sum(on << (14 - dot) for dot, on in enumerate(dots))))
    return int("".join(digit(width - 70 + 8 * place) for place in range(7)))


def start_testers(cluster, room, press_at_frame, *flags):
    """One presses F8 once, wherever their play leads. It takes no routine screenshots."""
    return start_bots(cluster, room, "--players", 24, "--complain", "none",
                      "--press-at-frame", press_at_frame, *flags)


def drops_in(report):
    """All but the spare checkpoints that a room skips if a thread of it is held up for 2 s."""
    return [drop for drop in report["drops"]
            if (drop["kind"], drop["cause"]) != ("checkpoints", "room_busy")]


def check_every_screenshot_is_accounted_for(cluster, room, crews):
    """Stops everything, and returns the listing."""
    for bots in crews:
        assert bots.stop() == 0
    assert room.stop() == 0
    offered = Counter((shot["client"], shot["step"])
                      for bots in crews for shot in bots.events("screenshot"))

    def complete_listing():
        listing = cluster.json("clients", room.session, "--list")
        known = len(listing["screenshots"]) + listing["screenshots_dropped"]
        return known >= offered.total() and listing
    listing = wait_until(complete_listing, "every screenshot is stored or reported dropped")
    stored = Counter((shot["client"], shot["step"]) for shot in listing["screenshots"])
    assert stored <= offered
    assert {(shot["client"], shot["step"], shot["image"]) for shot in listing["screenshots"]} <= {
        (shot["client"], shot["step"], shot["image"])
        for bots in crews for shot in bots.events("screenshot")}
    assert stored.total() + listing["screenshots_dropped"] == offered.total()
    for client, step in offered - stored:
        assert any(drop["client"] == client and drop["first_step"] <= step <= drop["last_step"]
                   for drop in listing["drops"]), f"no drop covers client {client}, step {step}"
    return listing


def test_views_and_screenshots_match_under_delay_loss_and_wrong_clocks(cluster, tmp_path):
    room = start_room(cluster, "--first-storm-s", 3)
    bots = start_testers(cluster, room, 200, "--screenshot-clients", 3,
                         "--latency-ms", 60, "--loss-percent", 10, "--clock-skew-s", 20000)
    press, answer = bots.wait_for("pressed")[0], bots.wait_for("answered")[0]
    assert answer["step"] == press["step"], "the mark is of the step that the tester saw"
    play_until(room, press["step"] + 150)
    listing = check_every_screenshot_is_accounted_for(cluster, room, [bots])
    mark = answer["mark"]
    marks = wait_until(lambda: cluster.json("marks")["marks"], "the mark is listed")
    assert len(marks) == 1, "a press that is sent again is one mark"

    def views(step):
        return cluster.json("clients", mark, "--step", step, "--out", tmp_path)["clients"]

    tester = next(view for view in views(press["step"]) if view["client"] == answer["client"])
    assert tester["frames"] == 1 and tester["screenshot"]["step"] == press["step"]

    fates = set()
    all_fates = {(what, fate) for what in ["input", "message"]
                 for fate in ["arrived", "late", "lost"]}
    for step in range(press["step"] - 1, press["step"] - 150, -1):
        if fates == all_fates and step < press["step"] - 8:
            break  # Eight steps nearly always have them all, unless the bots were held up.
        for view in views(step):
            assert view["foreign_messages"] == 0
            fates.update(("input", sent["fate"]) for sent in view["sent"])
            fates.update(("message", message["fate"]) for message in view["messages"])
            assert (view["frames"] == 1) != (view["jumped"] is not None)
            assert all(applied["sent_seeing"] < step for applied in view["applied"])
    assert fates == all_fates

    assert listing["screenshots"]
    saved = list(tmp_path.glob("client-*.png"))
    assert len(saved) >= 4
    for path in saved:
        assert path.stat().st_mode & 0o777 == 0o600
        assert step_on_dashboard(path.read_bytes()) == int(path.stem.split("-")[-1])


def test_a_flood_of_uploads_harms_neither_the_log_nor_another_clients_f8(cluster, tmp_path):
    room = start_room(cluster, "--first-storm-s", 8)
    flood = start_bots(cluster, room, "--players", 4, "--screenshot-clients", 4,
                       "--screenshot-kb", 4000, "--complain", "none")
    testers = start_testers(cluster, room, 400)
    answer = testers.wait_for("answered")[0]
    assert (answer["first_step"], answer["shortened"]) == (max(0, answer["step"] - 900), None)
    play_until(room, 20 * 30)
    listing = check_every_screenshot_is_accounted_for(cluster, room, [testers, flood])

    flooders = {shot["client"] for shot in flood.events("screenshot")}
    assert {drop["client"] for drop in drops_in(listing)} == flooders
    assert {drop["kind"] for drop in drops_in(listing)} == {"screenshots"}
    assert {shown["client"] for shown in flood.events("dropped")} == flooders
    assert all(left["screenshots_dropped"] > 0 for left in flood.events("left"))
    wait_until(lambda: drops_in(cluster.json("show", room.session)) == drops_in(listing),
               "a gateway shows the same drops")
    assert ": client_link" in cluster.tickrec("show", answer["mark"]).stdout
    cluster.tickrec("rerun", answer["mark"])
    view, = cluster.json("clients", answer["mark"], "--client", answer["client"],
                         "--out", tmp_path)["clients"]
    assert step_on_dashboard(Path(view["screenshot"]["file"]).read_bytes()) == answer["step"]


def test_uploads_outlive_a_crashed_uplink_and_a_crashed_recorder(cluster):
    room = start_room(cluster, "--first-storm-s", 999)
    bots = start_bots(cluster, room, "--players", 8, "--screenshot-clients", 8)
    bots.wait_for("screenshot", 16)
    os.kill(room.children()[0], signal.SIGKILL)
    bots.wait_for("screenshot", 32)
    streaming = cluster.json("show", room.session)["streaming"]
    victims = [cluster.servers[recorder["machine"]] for recorder in streaming[:2]]
    for victim in victims:
        victim.kill()
    bots.wait_for("screenshot", 48)
    for victim in victims:
        victim.start()
    cluster.wait_ready()
    listing = check_every_screenshot_is_accounted_for(cluster, room, [bots])
    assert {drop["cause"] for drop in drops_in(listing)} <= {"disconnected"}
    assert all(left["frames_stored"] == left["frames_offered"] for left in bots.events("left"))


def test_the_tester_is_listed_at_a_step_in_which_it_did_nothing(tmp_path):
    desk = Desk(tmp_path)
    views = desk.json("clients", desk.record().file, "--step", 0)["clients"]
    assert [(view["client"], view["applied"]) for view in views] == [(1, [])]


@pytest.mark.parametrize("ipv6", ["fd00::1", "fd00::9"], ids=["refuses", "is_silent"])
def test_a_client_uploads_if_its_rooms_name_also_has_an_ipv6_address_that(lan, ipv6):
    game = lan.add("game")
    game.shell("ip address add fd00::1/64 dev eth0 nodad\n"
               "ip neighbour add fd00::9 lladdr 02:00:00:00:00:09 dev eth0\n"
               f"echo {ipv6} game >> /etc/hosts")
    room = game.start("TICKREC_LISTEN=0.0.0.0:0 ashfall-server --port 0 --json --folder saved")
    port = room.wait_for("started")[0]["port"]
    assert game.shell("getent ahosts game").stdout.startswith(ipv6)
    game.start(f"ashfall-bots --port {port} --players 1 --screenshot-clients 1")

    def listing():
        done = game.shell("tickrec clients saved/*.tickrec --list --json", code=None)
        return json.loads(done.stdout)
    wait_until(lambda: listing().get("screenshots"), "a screenshot is stored")


@pytest.mark.xfail(strict=True, raises=LookupError, reason="only the client knows of them")
def test_what_a_client_drops_is_listed_though_it_never_reaches_the_uplink(cluster):
    room = start_room(cluster, TICKREC_ADVERTISE=f"{cluster.ip}:1")
    bots = start_bots(cluster, room, "--players", 1, "--screenshot-clients", 1,
                      "--complain", "none")
    bots.wait_for("screenshot")
    assert (bots.stop(), room.stop()) == (0, 0)
    wait_until(lambda: not cluster.json("show", room.session, code=None).get("live", True),
               "its last report is stored")
    if not drops_in(cluster.json("show", room.session)):
        raise LookupError("no drop is listed")
