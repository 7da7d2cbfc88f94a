# A generated file stranded `bisect` on another commit
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** The build refreshed a tracked file, and git refused the next checkout and the way back (bisect-stranded-by-generated-file).

**Cause.** Nothing undid what `--make` had changed. A file that one commit's build makes and another commit tracks did the same.

**Fix.** Before each checkout such changes become a commit on no branch, whose id is printed, and are undone. `git stash push` was rejected: the user's own changes are often on top of that list. If the way back still fails, the exit code is 2.

**Cost.** None.

**Test.** `test_a_file_that_the_build_writes_stops_nothing` and `test_an_untracked_file_of_the_users_is_never_overwritten` in `tests/e2e/patch/test_bisect.py`.
