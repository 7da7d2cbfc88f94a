# A true fix was not proved in a game that looks for its folder, or uses `mkstemp`, as it saves
Kind: promise. State: fixed.

**Found by** a model tester. The fix of [plays that end at a file](long-plays-cut-short.md) caused it.

**How it showed.** Every long play ended at the first autosave, and the proof was inconclusive.

**Cause.** A folder counted as changed, and so as unknown, once a file in it was written. A new file that must not exist yet had
no answer.

**Fix.** Only the listing of such a folder is unknown. In other plays such a file can be made, as any other change works there.
A game that reads the size of a log which it writes still ends them: no size is known.

**Cost.** None.

**Test.** `tests/e2e/checks/test_other_plays.py::test_an_autosaves_folder_or_temporary_file_ends_no_play`, seen to fail without the
fix.
