"""Each of these shows a known issue."""
import os

import pytest


@pytest.mark.xfail(strict=True, reason="a hold's objects are not read again")
def test_no_press_is_saved_onto_a_hole_in_a_folder_recording(serve, tmp_path):
    server, level = serve(), os.urandom(200_000)
    (tmp_path / "level").write_bytes(level)
    server.step(f"read {tmp_path}/level")
    server.save()
    with open(server.file, "r+b") as file:
        file.seek(file.read().index(level[50_000:50_032]))
        file.write(bytes(4096))
    server.do("play", 10)
    server.press()
    outcome = server.answer()[0]
    server.finish()
    if outcome != "refused":
        server.expect_identical("--from", 0)
