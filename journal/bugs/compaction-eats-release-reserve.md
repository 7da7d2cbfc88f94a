# Compaction uses up the room that a full disk keeps for releases
Kind: promise. State: open.

**Found by** a model tester. It is what is left of [an earlier bug](edits-use-up-room-for-release.md).

**How it showed.** Another program kept one of three disks full, and that recorder held well under its budget. After about 230 edits, one or two releases worked, or none. Then the keeper stopped voting, releases and undos failed, and the error advised `rebuild`.
All worked again once the disk had room, and no confirmed edit was lost.

**Cause.** `LedgerSpace::file_bytes` follows the capacity, which shrinks to what the recorder holds. So `Storage::is_wasteful` turns true, and `tidy` copies the first file's live rows into the reserve. The next file has 8 kB in place of 96, and the other program takes the freed room.

**Fix.** None was tried. It was found too late for a change to be tested. The tester's idea is to size files by the budget, and to compact only if the next file is allocated.

**Test.** `tests/e2e/cluster/test_open_full_recorders.py::test_edits_leave_room_for_releases_on_a_full_disk_that_holds_little` is expected to fail. It is skipped without the right to mount.
