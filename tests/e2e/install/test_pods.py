"""The manifests and the commands of docs/kubernetes.md, on pods that are made of namespaces."""
import json
import re
import signal

import pytest

from harness import SOURCE, has_all_keepers, wait_until
from lan import Lan
from pods import Kubernetes
from recordings import expect_exact, newest_step, session_of

GUIDE = (SOURCE / "docs/kubernetes.md").read_text()
NODES = [f"ip-10-0-{number}-7.north-1.compute.internal" for number in range(6)]
PRESS_EVERY = 30


class Studio(Kubernetes):
    def tickrec(self, *words, **options):
        return self.desk.shell(f"tickrec {' '.join(words)} --config studio/operator.toml",
                               **options)

    def json(self, *words, **options):
        return json.loads(self.tickrec(*words, "--json", **options).stdout or "{}")

    def named(self, role):
        return [pod for name, pod in sorted(self.pods.items()) if name.startswith(role)]

    def wait_whole(self):
        workers = {f"{pod.machine.ip}:7420" for pod in self.named("worker")}

        def is_whole():
            status = self.json("status", code=None)
            recorders = {(each["address"].split(".")[0], each["machine"])
                         for each in status.get("recorders", []) if each["up"]}
            return (recorders == {(pod.name, pod.node) for pod in self.named("recorder")}
                    and workers <= set(status["workers"])
                    and has_all_keepers(status))
        wait_until(is_whole, "status shows every worker, and each recorder on its node")

    def marks_of(self, game):
        return self.json("marks", "--session", session_of(game.program), "--limit=5000")["marks"]


@pytest.fixture(scope="module")
def studio(tmp_path_factory):
    lan = Lan(tmp_path_factory.mktemp("pods") / "lan")
    try:
        studio = Studio(lan)
        studio.desk.shell(re.search(r"^ *R=.*?tickrec init .*?[^\\]$", GUIDE, re.M | re.S)[0])
        for name, file in re.findall(r"secret generic (\S+) --from-file=(studio/\S+)", GUIDE):
            studio.create_secret(name, studio.desk.folder / file)
        studio.apply(NODES)
        studio.wait_whole()
        yield studio
    finally:
        lan.close()


def test_presses_are_saved_while_every_server_is_replaced(studio):
    presses = ",".join(map(str, range(PRESS_EVERY, 30_000, PRESS_EVERY)))
    game = studio.game_server(NODES[0], "--players", 4, "--lead-steps", 60, "--mark", presses,
                              "--patience-s", 120)
    room = game.program
    first = room.wait_for("answer")[0]["mark"]
    wait_until(lambda: "verified" in studio.tickrec("show", first).stdout, "a worker proves it")

    def save_a_new_press():
        room.wait_for("answer", newest_step(room) // PRESS_EVERY + 1)

    free_node = NODES[-1]  # Each recorder goes to the node that the last one has left.
    for pod in reversed(studio.named("recorder")):
        pod.replace(free_node)
        free_node = pod.node
        save_a_new_press()
    for pod in [*studio.named("gateway"), *studio.named("worker")]:
        pod.replace()
    studio.wait_whole()
    save_a_new_press()

    assert game.delete() == 0, room.log.read_text()
    answers = room.wait_for("answer", newest_step(room) // PRESS_EVERY)
    assert [answer for answer in answers if len(answer.get("holders", [])) < 3] == []
    saved, last = {answer["mark"] for answer in answers}, answers[-1]["mark"]
    wait_until(lambda: saved <= {mark["id"] for mark in studio.marks_of(game)
                                 if mark["state"] == "held"}, "every mark has its copies")
    expect_exact(studio, room, first)
    expect_exact(studio, room, last)
    wait_until(lambda: "verified" in studio.tickrec("show", last).stdout, "a new worker proves one")


def test_a_crash_is_saved_before_its_pod_ends(studio):
    game = studio.game_server(NODES[1], "--players", 4, "--crash-at", 20)
    assert game.program.wait() == 128 + signal.SIGSEGV
    game.cut_off()
    [mark] = wait_until(lambda: studio.marks_of(game), "the crash is listed")
    assert "signal 11" in studio.tickrec("rerun", mark["id"]).stdout


def test_the_nodes_next_room_sends_what_a_killed_pod_has_left(studio):
    game = studio.game_server(NODES[2], "--players", 4, "--mark", 20, is_cut_off=True)
    wait_until(lambda: any(game.volumes["rooms"].rglob("*.marks")), "the press is on the disk")
    game.signal(signal.SIGKILL)
    game.program.wait()
    assert studio.marks_of(game) == []
    studio.game_server(NODES[2])

    def presses():  # The kill has a mark too, unless it came before the room's state was on disk.
        return [mark for mark in studio.marks_of(game) if "was killed" not in mark["note"]]
    [mark] = wait_until(presses, "the press is listed")
    assert mark["step"] == 20
    expect_exact(studio, game.program, mark["id"])
