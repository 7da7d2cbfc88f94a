# A room that took over from a read-only folder could write nothing
Kind: promise. State: partly fixed.

**Found by** a model tester who read [the fix](take-over-enters-live-folder.md) that caused it.

**How it showed.** Even `tmpfile()` failed. Started in `/`, the room instead wrote the recorded room's files.

**Cause.** Every write goes below the folder where the server starts, and every file is already below `/`.

**Fix.** A new temporary folder is then used, and the log names it. At first a relative path then missed the recorded room's files. It now starts from that folder, unless the server's own has its first part, as it always has `..`. Such a path still misses the recorded room's file. To start every path from the temporary folder was tried and undone: it lost the server's own files in `/`, behind a relative link, and in a scope after a `chdir`.

A room that returns to an earlier one's folder gets a new one inside it. The game no longer sees that in a listing, and `..` does not lead it to the earlier room's files.

**Cost.** None.

**Test.** `tests/e2e/test_take_over_files.py::test_a_server_may_start_where_it_cannot_keep_files`, `test_it_then_finds_the_recorded_files_by_relative_paths_too` and the test after it, and the cases `listing` and `entered` of `test_a_take_over_may_return_to_an_earlier_ones_folder`, all seen to fail without the fix. The case `both_have` of the third is expected to fail.
