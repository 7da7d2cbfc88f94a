# A room that took over from a read-only folder could write nothing
Kind: promise. State: fixed.

**Found by** a model tester who read [the fix](take-over-enters-live-folder.md) that caused it.

**How it showed.** Even `tmpfile()` failed. Started in `/`, the room instead wrote the recorded room's files.

**Cause.** Every write goes below the folder where the server starts, and every file is already below `/`.

**Fix.** A new temporary folder is then used, and the log names it.

**Cost.** Such a room finds files with relative paths only where it started.

**Test.** `tests/e2e/test_take_over_files.py::test_a_server_may_start_where_it_cannot_keep_files`, seen to fail without the fix.
