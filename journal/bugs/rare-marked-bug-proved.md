# A rare marked failure was proved by a patch to another bug
Kind: wrong answers. State: partly fixed.

**Found by** a model tester: rare-marked-bug-proved and nearby-bug-stands-in.

**How it showed.** "Fixed" for a patch that mends an earlier failure of the same check, and so moves the dice past the marked one.

**Cause.** A marked failure within 30 s of the first got no proof of its own. A later one counted as mended if the patch passed it from the failure before, even by luck, or if the original failed many plays that all had the same dice.

**Fix.** The patch takes over just after the failure before the marked one. If it passes, it must first differ in the marked step, or act on its cause. If it fails, it must not be a patch that mended the first failure in its very step, since that would have acted again.

**What stays.** A marked failure that is one of six within 30 s needs none of this, since one old cause shows so. A patch that acts before the first failure, and moves the dice, looks like the fix of such a cause too. So does any patch that cannot be grafted.

**Cost.** A fix of a failure whose damage later fails the check again, up to five times, is `inconclusive` on a mark of the later failure.

**Test.** `tests/e2e/checks/test_obligations.py`. What stays has an expected failure in `tests/e2e/checks/test_open_luck.py`.
