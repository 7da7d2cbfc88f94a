# Importing one mark gave its session's other marks a false "No difference"
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** A mark of a room over 20 minutes old was exported, and imported into the same cluster. Other marks of that session, once widened or made by command, then gave "No difference" for a patch that changes step 41, where they had been `inconclusive`.

**Cause.** Untried steps are no doubt for an export, whose maker chose its range. In a cluster that was read from the session's flag `imported`, which spreads to the session's other holds on purpose, so that its build is never trusted.

**Fix.** Only a mark that was itself imported counts as an export.

**Cost.** A session that the cluster knows only from an import, or a new mark in it, needs `--from` for "No difference".

**Test.** `test_only_the_imported_mark_is_taken_to_ask_about_its_own_steps` in tests/e2e/cluster/test_imported_marks.py, seen to fail without the fix.
