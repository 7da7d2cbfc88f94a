# A rebased mark no longer tested its bug
Kind: wrong answers. State: fixed.

**Found by** a model tester.

**How it showed.** After `rebase`, `batch` passed a build with the bug, or failed a true fix (rebase-spoils-regression-test).

**Cause.** A rebase asked only whether both builds played alike.

**Fix.** The new steps must have a pass and then the failure. If the check fails from their start, the rebase starts earlier.

**Cost.** Such a mark is longer, or is refused.

**Test.** `tests/e2e/patch/test_rebase.py`.
