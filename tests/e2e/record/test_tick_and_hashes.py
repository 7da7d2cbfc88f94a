"""Where a step cannot have both its hash and no more than 2 ms added."""
import os

import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="what a step reads is copied in it")
def test_reading_a_large_file_adds_at_most_2_ms(serve, tmp_path):
    (tmp_path / "level").write_bytes(os.urandom(4096) * 12_000)
    server = serve()
    for _ in range(3):
        server.step("read level")
    assert server.describe()["over_2ms"] == 0


def test_a_step_that_reads_a_very_large_file_can_be_marked(serve, tmp_path):
    (tmp_path / "level").write_bytes(os.urandom(4096) * 15_000)
    server = serve()
    server.step("read level")
    server.press()
    assert server.answer()[0] == "saved"
    server.expect_identical()


def test_heavy_steps_with_no_time_between_them_are_all_hashed(serve):
    server = serve(hasty=1)
    server.do("play", 50, 0, 0, "rewrite")
    counts = server.describe()
    assert counts["unhashed"] == 0
    assert counts["full_core"] > 0 and counts["hurried_us"] > counts["hurried"] > 0
