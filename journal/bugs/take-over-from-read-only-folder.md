# A room that took over from a read-only folder could write nothing
Kind: promise. State: fixed.

**Found by** a model tester who read [the fix](take-over-enters-live-folder.md) that caused it.

**How it showed.** Even `tmpfile()` failed. Started in `/`, the room instead wrote the recorded room's files.

**Cause.** Every write goes below the folder where the server starts, and every file is already below `/`.

**Fix.** A new temporary folder is then used, and the log names it.

A relative path then missed the recorded room's files. Three cures were tried and undone, since testers showed that each lost what worked:

- To start a path from the temporary folder unless the server's own has its first part left the server's files out of a listing.
- To start every path from there, with the server's folder as a layer, lost its files in `/`, behind a relative link, and in a scope after a `chdir`.
- The two together gave one file two copies, by its relative path and by its whole one.

The fourth goes by the whole path: a name that the server's folder lacks is one of the temporary folder's, however it is reached, and a listing has both. The server's own files hide the recorded room's, as in any other folder.

A room that returns to an earlier one's folder gets a new one inside it. The game no longer sees that in a listing, and `..` does not lead it to the earlier room's files.

**Cost.** None.

**Test.** In `tests/e2e/replay/test_take_over_files.py`: `test_a_server_may_start_where_it_cannot_keep_files`, and the cases `listing` and `entered` of `test_a_take_over_may_return_to_an_earlier_ones_folder`, all seen to fail without the fix. `test_it_then_finds_the_recorded_files_by_relative_paths_too` was expected to fail, and the test after it has what a cure must keep.
