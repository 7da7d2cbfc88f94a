"""Plays the games of tests/runtime, which fail by themselves if C++ or libc misbehaves."""
from duel import Desk
from harness import BUILD


def game(name):
    return BUILD / "tests/runtime" / f"{name}.so"


def desk_in(folder, monkeypatch):
    """Its rooms make their files in that folder."""
    monkeypatch.chdir(folder)
    return Desk(folder)


def expect_exact_rerun(desk, room):
    report = desk.json("rerun", room.file, "--hashes", "--full-hash")
    assert (report["verdict"], report["checkpoint_step"] > 0) == ("identical", True)
    assert report["hashes"] == [room.hashes[step] for step in range(100, 201)]
    assert report["full_hash"] == room.hashes[200]


def expect_no_difference(desk, room, patch, *flags):
    report = desk.json("rerun", room.file, "--build", patch, *flags)
    assert (report["verdict"], report["first_difference"]) == ("identical", None)
    return report
