"""Compares re-runs with what a synthetic room printed while it was live."""
from harness import wait_until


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
