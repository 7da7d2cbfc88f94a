"""A room that runs late has no time between its steps. Its marks still start near their windows."""
from harness import wait_until


def checkpoint_after_more_steps(server, pages):
    server.do("play", 600, 0, 0, f"toil {pages}")
    server.save(lead=30)
    return server.json("rerun", server.file)["checkpoint_step"]


def test_a_room_with_no_idle_time_makes_checkpoints(serve):
    server = serve(hasty=1)
    wait_until(lambda: checkpoint_after_more_steps(server, pages=4), "it has a later one")


def test_so_does_one_that_writes_10_mb_a_step(serve):
    server = serve(hasty=1)
    wait_until(lambda: checkpoint_after_more_steps(server, pages=2500) % 600,
               "it has one from between two presses")
