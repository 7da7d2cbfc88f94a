# `bisect` names a commit that only tunes an older bug into play
Kind: wrong answer. State: open.

**Found by** a model, from the manual's own caveat.

**How it showed.** One commit makes the sixth hit do no damage. A later one counts each hit twice, so the session's four hits reach it. `bisect` names the later one.

**Cause.** With these inputs, no earlier build shows the bug, in the window or from step 0.

**Fix.** None is possible from one recording. Swap the two commits, and the same plays come out with the other one guilty. Other plays, as a proof makes, could find that the parent fails too, but their passing would show nothing.
If the session's start is gone, [a commit that does its harm before the window](bisect-blames-harmless-commit.md) cannot be seen either, and the report says so.

**Test.** `tests/e2e/patch/test_bisect.py::test_a_commit_that_only_tunes_an_older_bug_into_play_is_not_named`, expected to fail.
