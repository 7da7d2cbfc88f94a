# A byte order mark or a tab dropped a rename
Kind: verdict. State: fixed.

**Found by** a model tester, with the case renames-silently-dropped.

**How it showed.** `rebase` said `same_play`, and the renamed field had lost its value.

**Cause.** Those bytes stayed in the names, and a line that matched nothing was passed over.

**Fix.** The file is read as plain text, and tabs count as spaces. `Meter<long>` is g++'s `Meter<long int>`. The report names a line if the mark's build has none of its names.

**Cost.** That also names the line of a field that was added after the mark, or removed before it.

**Test.** `test_a_file_of_renames_means_the_same_however_it_was_saved` in `tests/e2e/patch/test_stale_world.py`.
