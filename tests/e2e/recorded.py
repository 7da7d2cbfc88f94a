"""A finished room, for tests that start from what the gateways list."""
import itertools

from harness import wait_until

ROOM_NUMBERS = itertools.count()


class Recorded:
    """A room that has ended, with a press at each of `marks`."""

    def __init__(self, cluster, *marks, steps=1500, note="enemies stopped", more=()):
        self.name = f"room-{next(ROOM_NUMBERS)}."
        presses = [word for step in marks for word in ("--mark", step)]
        room = cluster.room("--room", self.name, "--steps", steps, "--unpaced", "--players", 2,
                            "--lead-steps", 90, "--note", note, *presses, *more)
        assert room.wait() == 0

        def finished():
            sessions = cluster.json("sessions", self.name)["sessions"]
            whole = sessions and sessions[0]["kept"] and sessions[0]["kept"][-1]["last"] == steps
            listed = cluster.json("marks", "--room", self.name)["marks"]
            return whole and len(listed) == len(marks) and (sessions[0], listed)
        session, listed = wait_until(finished, "the room is listed to its last step")
        self.session = session["id"]
        self.marks = [mark["id"] for mark in sorted(listed, key=lambda mark: mark["step"])]
