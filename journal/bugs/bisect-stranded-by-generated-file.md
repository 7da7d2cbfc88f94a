# A generated file stranded `bisect` on another commit
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** The build refreshed a tracked file, and git refused the next checkout and the way back (bisect-stranded-by-generated-file).

**Cause.** Nothing undid what `--make` had changed. A file that one commit's build makes and another commit tracks did the same.

**Fix.** Such changes, if they are in a checkout's way or are left at the end, become a commit on no branch, whose id is printed, and are undone. `git stash push` was rejected: the user's own changes are often on top of that list. If the way back still fails, the exit code is 2.

At first every change was undone before each checkout. A stale header then had a new date, `make` kept it, and an innocent commit was named (bisect-builds-stale-generated-file). So the rest are left alone, and a file that is undone is dated before the sources that the checkout changes.

**Cost.** None.

**Test.** `test_a_file_that_the_build_writes_stops_nothing`, `test_a_stale_generated_file_is_made_anew_for_each_commit` and `test_an_untracked_file_of_the_users_is_never_overwritten` in `tests/e2e/patch/test_bisect.py`.
