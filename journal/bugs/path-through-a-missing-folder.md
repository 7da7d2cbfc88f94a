# After a take-over, a path through a missing folder finds a recorded file
Kind: promise. State: open.

**Found by** a model, while fixing take-overs' paths.

**How it showed.** `missing/../a` exists for the game, where the kernel would say that it does not.

**Cause.** Not traced. A path is probably made plain before it is looked for in the recorded folder.

**Fix.** None was tried, for lack of time.

**Cost.** None.

**Test.** `tests/e2e/test_take_over_files.py::test_no_path_leads_through_a_missing_folder`, expected to fail.
