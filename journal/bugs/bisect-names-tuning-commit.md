# `bisect` names a commit that only tunes an older bug into the window
Kind: wrong answer. State: open.

**Found by** a model that read the code, the manual or the journal. Another wrote its test.

**How it showed.** The ninth hit had been wrong for two commits. A third made each hit count three times, and was named.

**Cause.** It is the first commit that fails on the recorded inputs.

**Fix.** None was tried in this round. It would take other plays of each commit that passes.

**Test.** Expected to fail, in `tests/e2e/patch/test_open_verdicts.py`: `test_bisect_does_not_name_a_commit_that_only_tunes_a_bug_into_the_window`.
