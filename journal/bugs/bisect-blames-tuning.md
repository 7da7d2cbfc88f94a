# `bisect` names a commit that only tunes an older bug into play
Kind: wrong answer. State: partly fixed.

**Found by** a model, from the manual's own caveat.

**How it showed.** One commit makes the sixth hit do no damage. A later one counts each hit twice, so the session's four hits reach it. `bisect` names the later one.

**Cause.** With these inputs, no earlier build shows the bug, in the window or from step 0.

**Fix.** The recorded inputs cannot tell: swap the two commits, and the same plays come out with the other one guilty. So the culprit's parent is also played in other ways, as a proof's patch is.
If it fails one that the good commit passes, that play is bisected too. Both commits are then listed, and the exit code is 5. Naming the older one was rejected, since two bugs may fail one check.

**What is left.** Other plays that pass show nothing, so a bug that only the tuning can reach is still put down to it. The same holds for a merge, a parent that needs `--renamed`, and a parent with another layout when the start is gone.
If the session's start is gone, [a commit that does its harm before the window](bisect-blames-harmless-commit.md) cannot be seen either, and the report says so.

**Cost.** A bisect that names a commit also takes about as long as a proof. With two bugs in the range that fail one check, it may list both where it named the right one.

**Test.** `test_a_commit_that_only_tunes_an_older_bug_into_play_is_not_named` and `test_the_older_commit_is_listed_with_it` in `tests/e2e/patch/test_bisect.py`. `test_nor_is_it_named_if_no_other_play_reaches_that_bug` is expected to fail.
