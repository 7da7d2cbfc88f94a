"""A mark so late in its session that none of its holds keeps the session's start."""
import json
from concurrent.futures import ThreadPoolExecutor

from harness import OK, wait_until
from workshop import PAUSE, mark_in

SMALL = {"budget": "30MB", "start_share": 0}
STEPS = 35_000
# A mark's lead-up is held from the base before it, and only if that is not its window's base too.
# The room could outrun its uplink and have neither, so it waits before each of the two begins.
PAUSES = (16_000, 34_000)
BASE_INTERVAL = 3600


def has_base_near(cluster, session, step):
    """What a re-run starts from may be a waypoint, which is under an interval after a base."""
    done = cluster.tickrec("rerun", session, "--from", step, "--to", step, "--json", code=None)
    return json.loads(done.stdout).get("checkpoint_step", 0) > step - 2 * BASE_INTERVAL


def late_mark_in(cluster, game):
    """Returns the mark and its session, which must be the cluster's first, once all is held."""
    gates = {step: cluster.folder / f"go-on-after-{step}" for step in PAUSES}
    actions = [(step + 1, PAUSE, 0, gate) for step, gate in gates.items()]
    with ThreadPoolExecutor() as pool:
        marking = pool.submit(mark_in, cluster, game, STEPS, actions)
        try:
            session = wait_until(lambda: cluster.json("sessions")["sessions"], "a session")[0]["id"]
            for step, gate in gates.items():
                wait_until(lambda: has_base_near(cluster, session, step), f"a base near {step}")
                gate.touch()
        finally:
            for gate in gates.values():
                gate.touch()
    mark = marking.result()
    wait_until(lambda: "lead-up" in str(cluster.json("show", mark)["holds"]), "it is all held")
    wait_until(lambda: not cluster.json("show", session)["live"], "the room has ended")
    return mark, session


def evict_start(cluster, session, absent=None):
    """Overfills the SMALL recorders, but for one that is stopped first."""
    if absent:
        absent.stop()
    present = ",".join(each.listen for each in cluster.recorders if each is not absent)
    assert cluster.spawn("recorder-load", "fill", 60_000_000, TICKREC_RECORDERS=present,
                         TICKREC_CONFIG=str(cluster.config)).wait() == 0
    assert cluster.tickrec("rerun", session, "--step", 50, code=None).returncode != OK
