"""What machines do only in the features run: young rooms, teams, a hook, and marks that keep
going in and out of the bin."""
import time
from threading import Thread

from desk import Desk
from heavy_rooms import LEAD_STEPS, note_presses
from machine import Machine
from plan import COLD_AFTER_S, HOOK_PORT, OUTSIDE_HOST, Fault
from rooms import STEPS_PER_S, Room
from upkeep_rooms import patiently

PEOPLE, HOARDER, CAPPED = "room", "ci", "nightly"  # Teams. The first is that of `tickrec init`.
CAP_PERCENT, TEAM_MARK_MB, HOARDING_ROOMS = 5, 8, 3
TAG = "toggled"


def set_up(machine: Machine) -> None:
    def succeeds(*arguments: object) -> bool:
        return machine.tickrec(*arguments)[1]["code"] == 0
    if patiently(lambda: succeeds("quota", CAPPED, "--cap", f"{CAP_PERCENT}%")):
        machine.note("capped")
    url = f"http://{OUTSIDE_HOST}:{HOOK_PORT}/"
    if secret := patiently(lambda: machine.tickrec("hook", "add", url)[0].get("secret")):
        machine.note("hook_added", secret=secret)


def watch_quotas(machine: Machine) -> None:
    while machine.under_load():
        if teams := machine.tickrec("quota")[0].get("teams"):
            machine.note("quotas", teams={team["team"]: team for team in teams})
        time.sleep(1)


def await_the_hook(machine: Machine) -> None:
    def is_idle() -> bool:
        return any(not hook["waiting"] for hook in machine.tickrec("hook", "list")[0]["hooks"])
    began = machine.now()
    machine.note("hook_awaited", began=began, is_idle=patiently(is_idle))


def young_world(machine: Machine, seed: int) -> list[object]:
    """Large enough that its recipe is cheaper to send than its bytes."""
    return ["--world-mb", 24, "--unique-percent", 5, "--players", 8, "--seed", seed,
            "--map", machine.index % 2]


def keep_pressing_in_young_rooms(machine: Machine, desk: Desk) -> None:
    dice = machine.dice("young")
    while machine.under_load():
        steps = [dice.randrange(1, STEPS_PER_S)]
        room = Room(machine, desk, "synthetic", *young_world(machine, dice.randrange(1 << 30)),
                    "--lead-steps", LEAD_STEPS, "--mark", *steps, is_light=False)
        if room.session:
            room.note("fate", fate="young")
            note_presses(room, steps)
        room.wait()
        time.sleep(dice.uniform(2, 6))


def keep_reading_brief_rooms(machine: Machine, desk: Desk) -> None:
    """They end unmarked, so their first world may be made only when it is read."""
    dice = machine.dice("brief")
    while machine.under_load():
        room = Room(machine, desk, "synthetic", *young_world(machine, dice.randrange(1 << 30)),
                    "--steps", STEPS_PER_S, is_light=False)
        room.wait()
        if room.session and dice.random() < 0.5:
            machine.thread(read_later, room, dice.uniform(4, 10))
        time.sleep(1)


def read_later(room: Room, wait_s: float) -> None:
    room.note("fate", fate="brief")
    time.sleep(wait_s)
    room.desk.rerun_range("brief", room.session, 0, room.last_step)


def press_as(team: str, machine: Machine, desk: Desk, token: str, seed: int) -> None:
    """Its mark shares no bytes, and is released when it is about to go cold."""
    room = Room(machine, desk, "synthetic", "--world-mb", 2 * TEAM_MARK_MB, "--unique-percent", 100,
                "--seed", seed, "--steps", 10, "--players", 2, "--unpaced", "--mark", 8,
                keeps_marks=True, variables={"TICKREC_TOKEN": token})
    room.note("team", team=team)
    room.wait()
    for answer in room.answers.values():
        if "mark" in answer:
            desk.held[answer["mark"]]["release_s"] = machine.now() + COLD_AFTER_S


def keep_pressing_as(team: str, machine: Machine, desk: Desk, until_s: float, gap_s: float) -> None:
    token = machine.tickrec("token", team, "--role", "room", "--dir", machine.credentials)[0]
    dice = machine.dice(token["id"])
    while machine.now() < until_s:
        press_as(team, machine, desk, token["token"], dice.randrange(1 << 30))
        time.sleep(gap_s)


def hoard_as_a_team(machine: Machine, desk: Desk, fault: Fault) -> None:
    machine.sleep_until(fault.at_s)
    machine.note("fault", fault=fault.kind)
    for thread in [machine.thread(keep_pressing_as, HOARDER, machine, desk,
                                  fault.at_s + fault.for_s, 0) for _ in range(HOARDING_ROOMS)]:
        thread.join()


def keep_releasing(machine: Machine, desk: Desk) -> None:
    """Apart from the desk's other work, which failing workers hold up. Or the shares would fill."""
    while machine.under_load():
        desk.release_what_is_due()
        time.sleep(0.1)


def make_a_mark(machine: Machine, desk: Desk) -> str | None:
    room = Room(machine, desk, "synthetic", "--world-mb", 0.25, "--players", 2, "--steps", 40,
                "--seed", time.time_ns() % (1 << 30))
    room.wait()
    time.sleep(1)
    answer, outcome = machine.tickrec("mark", room.session, "--step", 30, "--tag", TAG)
    if outcome["code"] == 0:
        machine.note("toggle", mark=answer["id"], to="held", **outcome)
        return str(answer["id"])
    return None


def keep_toggling(machine: Machine, desk: Desk) -> None:
    """Releases a mark and restores it, over and over, and re-runs it straight after each."""
    dice, mark_id = machine.dice("toggles"), None
    while machine.under_load():
        if not (mark_id := mark_id or make_a_mark(machine, desk)):
            continue
        for to, flags in (("released", []), ("held", ["--undo"])):
            time.sleep(dice.uniform(0, 4))
            # Its machine may lose power before the answer.
            machine.note("toggle", mark=mark_id, began=round(machine.now(), 3), code=None)
            answer, outcome = machine.tickrec("release", *flags, mark_id)
            machine.note("toggle", mark=mark_id, to=to, **outcome)
            desk.rerun_mark({"mark": mark_id}, "toggled")
        if answer.get("purged"):
            mark_id = None


def rerun_from_memory(machine: Machine, desk: Desk) -> None:
    """On a recorder's machine. It goes on when that is cut off, with a lease that is running out,
    while its marks are released elsewhere."""
    known: list[str] = []

    def keep_listing() -> None:
        while machine.under_load():
            listing, _ = machine.tickrec("marks", "--tag", TAG, "--state", "any", "--limit", 8)
            known[:] = [mark["id"] for mark in listing.get("marks", [])] or known
            time.sleep(5)

    def keep_rerunning(slot: int) -> None:
        dice = machine.dice(f"from memory {slot}")
        while machine.under_load():
            if known:
                desk.rerun_mark({"mark": dice.choice(known)}, "toggled")
            time.sleep(dice.uniform(0.5, 2))
    for slot in range(2):  # One that is cut off waits for seconds.
        machine.thread(keep_rerunning, slot)
    keep_listing()


def start(machine: Machine, desk: Desk) -> list[Thread]:
    plan = machine.plan
    threads = [machine.thread(work, machine, desk) for work in (keep_toggling, keep_releasing)]
    place = plan.room_machines.index(machine.index)
    threads.append(machine.thread(
        keep_reading_brief_rooms if place % 2 else keep_pressing_in_young_rooms, machine, desk))
    if place == 0:
        threads += [machine.thread(set_up, machine), machine.thread(watch_quotas, machine),
                    machine.thread(keep_pressing_as, CAPPED, machine, desk, plan.size.seconds, 2)]
    return threads + [machine.thread(hoard_as_a_team, machine, desk, fault)
                      for fault in plan.own_faults(machine.index) if fault.at_s > machine.booted_s]
