"""Windows and limits are lengths of play, however many steps a second a room has."""
import pytest

from harness import wait_until
from obedient import room_environment


def ends_of_holds(cluster, mark, purpose):
    return wait_until(lambda: [hold["steps"]["last"] for hold in cluster.json("show", mark)["holds"]
                               if hold["purpose"] == purpose], f"the {purpose} is held")


@pytest.mark.parametrize("rate", [30, 60, 128])
def test_a_mark_has_the_same_seconds_at_any_rate(serve, cluster, rate):
    server = serve(env=room_environment(cluster), rate=rate, unpaced=1)
    server.do("play", 45 * rate, 4, 8)
    mark = server.save()
    ends_of_holds(cluster, mark, "shortcut")  # Or this room could outrun its memory of that world.
    server.do("play", 20 * rate, 4, 8)
    server.finish()

    report = cluster.json("rerun", mark)
    assert report["verdict"] == "identical"
    assert (report["first_step"], report["last_step"]) == (15 * rate, 45 * rate)
    assert report["checkpoint_step"] >= 14 * rate
    assert ends_of_holds(cluster, mark, "aftermath") == [55 * rate]
