"""docs/operations.md: its commands on several machines, and a rolling restart."""
import json
import re
import shutil

import pytest

from harness import SOURCE, wait_until
from lan import BOOT_ID
from recordings import expect_exact, newest_step, session_of, wait_for_step, wait_until_kept

GUIDE = (SOURCE / "docs/operations.md").read_text().replace("\\\n", "")


def from_guide(start):
    return re.search(rf"^ *({start} .*)", GUIDE, re.MULTILINE)[1]


def test_the_guide_leads_to_a_cluster_that_saves_and_reruns_a_mark(lan):
    desk, colleague, game = lan.add("desk"), lan.add("colleague"), lan.add("game")
    desk.shell(from_guide("tickrec init"))
    desk.env["TICKREC_CONFIG"] = "studio/operator.toml"

    roles = {"gw1": "gateway", "gw2": "gateway", "work1": "worker",
             **{f"rec{number}": "recorder" for number in range(1, 5)}}
    machines = {name: lan.add(name) for name in roles}
    for name, machine in machines.items():
        shutil.copy(desk.folder / "studio/server.toml", machine.folder)
        machine.start(from_guide(f"tickrec {roles[name]}"))

    def recorders_up():
        status = json.loads(desk.shell("tickrec status --json", code=None).stdout)
        return [recorder for recorder in status.get("recorders", []) if recorder["up"]]
    wait_until(lambda: len(recorders_up()) == 4, "every recorder is up")

    shutil.copy(desk.folder / "studio/room.toml", game.folder)
    room = game.start(from_guide("TICKREC_CONFIG=room.toml").replace("./your-server",
                                                                     "synthetic-room --mark 30"))
    answer = room.wait_for("answer")[0]

    desk.shell(from_guide("tickrec token qa-lead"))
    (colleague.folder / ".config/tickrec").mkdir(parents=True)
    shutil.copy(desk.folder / "qa-lead.toml", colleague.folder / ".config/tickrec/tickrec.toml")
    machines["gw1"].programs[0].kill()  # The only gateway that the recorders were told of.
    wait_until(lambda: "verified" in colleague.shell(f"tickrec show {answer['mark']}").stdout,
               "the worker has proved it")

    retired = answer["holders"][0].split(":")[0]
    assert "safe to stop" in desk.shell(f"tickrec drain {retired}").stdout
    machines[retired].programs[0].kill()
    assert "Identical" in colleague.shell(f"tickrec rerun {answer['mark']}").stdout


def test_a_rolling_restart_under_load_loses_no_action_and_no_mark(cluster):
    presses = ",".join(map(str, range(20, 20_000, 20)))
    rooms = [cluster.room("--players", 64, "--seed", seed, "--lead-steps", 60, "--mark", presses)
             for seed in range(4)]
    for server in cluster.servers.values():
        wait_for_step(rooms[0], newest_step(rooms[0]) + 20)
        assert server.stop() == 0
        wait_for_step(rooms[0], newest_step(rooms[0]) + 20)
        server.start()
        cluster.wait_ready()

    for room in rooms:
        assert room.stop() == 0
    saved = set()
    for room in rooms:
        last = newest_step(room)
        answers = room.wait_for("answer", last // 20)
        for answer in answers:
            assert answer["first_step"] == max(0, answer["last_step"] - 60), answer
            expect_exact(cluster, room, answer["mark"])
            saved.add(answer["mark"])
        wait_until_kept(cluster, session_of(room), last)
        expect_exact(cluster, room, session_of(room), "--from", 0, "--to", last)

    def held():
        marks = cluster.json("marks", "--limit", 5000)["marks"]
        return {mark["id"] for mark in marks if mark["state"] == "held"}
    wait_until(lambda: held() >= saved, "every mark has its copies")


@pytest.mark.parametrize("set_up", [
    "", f"hostname > .lxc-boot-id; mount --bind .lxc-boot-id {BOOT_ID}",
    f"hostname > id; mount --bind id {BOOT_ID}; mount -t tmpfs tmpfs /run; mkdir /run/host; "
    "echo other > /run/host/container-manager",
    f"cat /proc/sys/kernel/random/uuid > id; mount --bind id {BOOT_ID}; mount -t tmpfs tmpfs /run"],
    ids=["Docker", "LXC", "another manager", "a manager that leaves no sign"])
def test_containers_on_one_kernel_are_one_machine(lan, set_up):
    desk = lan.add("desk")
    desk.shell("tickrec init studio --gateways desk:7400")
    server = desk.folder / "studio/server.toml"
    desk.start(f"tickrec gateway --config {server} --listen 0.0.0.0:7400 --data /srv")
    for name in ("pod1", "pod2", "pod3"):
        pod = lan.add(name, is_container=True)
        pod.shell(set_up)
        pod.start(f"tickrec recorder --config {server} --listen 0.0.0.0:7410 --data /srv")

    def status():
        done = desk.shell("tickrec status --json --config studio/operator.toml", code=None)
        found = json.loads(done.stdout or "{}")
        return len(found.get("recorders", [])) == 3 and found
    found = wait_until(status, "all have reported")
    assert len({recorder["machine"] for recorder in found["recorders"]}) == 1
    assert found["warnings"]


def test_status_warns_if_the_settings_name_only_retired_recorders(make_cluster):
    cluster = make_cluster(recorders=4, gateways=1)
    retired, other = cluster.recorders[:2]
    cluster.tickrec("drain", retired.name)
    retired.stop()

    def is_warned(*named):
        status = cluster.json("status", "--recorders", ",".join(one.listen for one in named))
        return any("'recorders'" in warning for warning in status["warnings"])
    assert is_warned(retired)
    wait_until(lambda: not is_warned(retired, other), "one that answers is enough")
