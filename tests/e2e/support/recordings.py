"""Records synthetic rooms, and compares re-runs with what they printed while they were live."""
import itertools

from harness import wait_until

ROOM_NUMBERS = itertools.count()


class Recorded:
    """A room that has ended, with a press at each of `marks`.

    Every running gateway lists it, and has heard from each holder of its marks.
    """

    def __init__(self, cluster, *marks, steps=1500, note="enemies stopped", more=()):
        self.name = f"room-{next(ROOM_NUMBERS)}."
        presses = [word for step in marks for word in ("--mark", step)]
        room = cluster.room("--room", self.name, "--steps", steps, "--unpaced", "--players", 2,
                            "--lead-steps", 90, "--note", note, *presses, *more)
        assert room.wait() == 0

        def finished(*asked):
            sessions = cluster.json("sessions", self.name, *asked)["sessions"]
            whole = sessions and sessions[0]["kept"] and sessions[0]["kept"][-1]["last"] == steps
            listed = cluster.json("marks", "--room", self.name, *asked)["marks"]
            held = all(len(mark["holders"]) >= cluster.settings.get("copies", 3) for mark in listed)
            return whole and held and len(listed) == len(marks) and (sessions[0], listed)
        for gateway in cluster.gateways:
            if gateway.process.poll() is None:
                session, listed = wait_until(lambda: finished("--gateways", gateway.listen),
                                             f"{gateway.name} lists the room to its last step")
        self.session = session["id"]
        self.marks = [mark["id"] for mark in sorted(listed, key=lambda mark: mark["step"])]


def session_of(room):
    return room.wait_for("started")[0]["session"]


def live_hashes(room):
    return {event["step"]: event["hash"] for event in room.events("step")}


def newest_step(room):
    return max(live_hashes(room), default=0)


def wait_for_step(room, step):
    wait_until(lambda: newest_step(room) >= step, f"{room.name} reaches step {step}")


def expect_exact(cluster, room, *target):
    """Re-runs `target` in a new process, checks every step's hash, and returns the report."""
    report = cluster.json("rerun", *target, "--hashes", "--full-hash")
    live = live_hashes(room)
    steps = range(report["first_step"], report["last_step"] + 1)
    assert report["verdict"] == "identical"
    assert report["hashes"] == [live[step] for step in steps]
    assert report["full_hash"] == live[steps[-1]]
    return report


def wait_until_kept(cluster, session, step):
    """Until every gateway lists the session's log as far as `step`."""
    def lists(gateway):
        found = cluster.json("sessions", "--gateways", gateway.listen)["sessions"]
        return any(kept["last"] >= step for s in found if s["id"] == session for kept in s["kept"])
    for gateway in cluster.gateways:
        wait_until(lambda: lists(gateway), f"{gateway.name} lists step {step}")


def holders_of(cluster, answer):
    return [recorder for recorder in cluster.recorders if recorder.listen in answer["holders"]]
