"""Starts Ashfall Rally's server and bots on a harness.Cluster."""
from harness import BUILD, SOURCE

BUILDS = BUILD / "games/ashfall"
CHECKS = SOURCE / "games/ashfall/checks"


def start_room(cluster, *flags, port=0, under=(), **environment):
    """It also has .port and .session. `under` is a command that is to start the server."""
    # Whether a step is hashed in the idle time after it is a matter of speed.
    room = cluster.spawn(*under, "ashfall-server", "--port", port, "--json", "--await-hashes",
                         *flags, **environment)
    vars(room).update(room.wait_for("started")[0])
    return room


def start_bots(cluster, room, *flags):
    return cluster.spawn("ashfall-bots", "--port", room.port, "--json", "--stay-s", 0, *flags)


def play_until(room, step):
    """For a room that began at step 0."""
    room.wait_for("step", step + 1)
