# A true fix is doubted if its bug failed the check twice
Kind: other promises. State: fixed.

**Found by** a model tester (twice-failed-true-fix-doubted), in one of six sessions.

**How it showed.** One bug failed the check in steps 435 and 853, and the second was marked. A true fix was `inconclusive`: "the marked one may be another bug". It was proved before [another failure stopped standing in](rare-marked-bug-proved.md).

**Cause.** Between the two failures the patch first met a harmless instance of the bug. It passed without that change, and the change that mattered was over 2 s before the failure, so `mending_from` suspected luck.

**Fix.** A search finds the last step from which the patch still passes. The patch then plays all steps since the earlier failure but that one, which the original's code plays. If the marked failure is back, that one change was needed whatever the others did. A patch that moves the dice with each change passes that play, and is still doubted.

**Not chosen.** Only that search. Any patch that passes has such a last step, lucky or not.

**Cost.** About a dozen short plays, in a proof that was `inconclusive`. Only a graft can hand its world back, so the fix of a script is still doubted. The tester's session was not kept, so the test has a small game of that shape.

**Test.** `tests/e2e/checks/test_obligations.py::test_a_fix_may_meet_harmless_instances_of_its_bug_between_two_failures`.
