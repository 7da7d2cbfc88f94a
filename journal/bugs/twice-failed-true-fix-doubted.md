# A true fix is doubted if its bug failed the check twice
Kind: other promises. State: open.

**Found by** a model tester (twice-failed-true-fix-doubted), in one of six sessions.

**How it showed.** One bug failed the check in steps 435 and 853, and the second was marked. A true fix was `inconclusive`: "the marked one may be another bug". It was proved before [another failure stopped standing in](rare-marked-bug-proved.md).

**Cause.** By reading, `mending_from` suspects luck if the patch first differs at a harmless instance of the bug.

**Fix.** None was tried. The change that caused it stays, since a false "Fixed" is worse.

**Test.** None yet.
