# A recorder wedges on a small disk, a filled one or a lowered budget, and releases free nothing
Kind: hang. State: fixed.

**Found by** a model tester.

**How it showed.** It evicted all history, took nothing more, and logged "could not reclaim space" for good.

**Cause.** Compaction needed room for all that lived in a file. Files of 32 MB, each with some mark's data, did not fit the room
that was left, and the half-made copy took the rest.

**Fix.** Compaction works from a file's end, and truncates the file when room runs out, so it needs room for one entry. A spare
file keeps that allocated. A file that still does not fit is passed over for the next. A first version
asked `statvfs` for the room, and still wedged on ext4, where freed blocks first go back to root's reserve. Now it tries the write.
Punching holes was rejected: a file's table
would then name objects that read as zeros.

**Cost.** Up to 2 MiB of each budget. A restart scans a file that was left half compacted.

**Test.** `src/recorder/capacity_test.cpp`.
