"""What repair does not do yet."""
import shutil

import pytest

from harness import wait_until
from recordings import Recorded


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="only a gateway orders a new copy")
def test_a_wiped_disk_gets_its_marks_back_with_no_gateway(make_cluster):
    cluster = make_cluster(recorders=3, gateways=1)
    Recorded(cluster, 100, steps=200, note="worth a third copy")
    wiped = cluster.recorders[0]
    for server in (*cluster.gateways, wiped):
        server.kill()
    shutil.rmtree(wiped.data)
    wiped.start()

    def has_the_mark():
        return any(b"worth a third copy" in f.read_bytes() for f in wiped.data.glob("*.holds"))
    try:
        wait_until(has_the_mark, "it is copied", patience_s=15)  # A gateway takes about 5 s.
    except AssertionError as error:
        raise TimeoutError from error
