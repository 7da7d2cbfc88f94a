# A name that was a link only in the second working folder of a step never re-ran
Kind: re-run. State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** The re-run said that the game "reads rules.cfg after changing it otherwise".

**Cause.** The link was logged by its path alone, so the re-run took it for a link from the step's start.

**Fix.** It is logged with the digest of the changes of folder so far. Old logs have 0 there, and keep the old rule.

**Cost.** Such a session has a log of version 3.

**Test.** `tests/e2e/replay/test_file_calls.py::test_a_name_may_be_a_link_in_one_working_folder_only`, seen to fail without the fix.
