# `prove` forgot a failure that it had seen
Kind: verdict. State: fixed.

**Found by** a model tester, by comparing `prove` with and without `--from`.

**How it showed.** The first attempt saw the patch fail in a nudged play. The second, from step 0, said "Proved".

**Cause.** The second attempt's plays start at another step, so they were a fresh draw.

**Fix.** The failed play is kept, and the patch must pass that very play from the world that it makes in the second attempt. If it
made the same world it fails again, so no test of whether the worlds agree is needed.

**Cost.** One more replay up to the window, when the second attempt would overrule the first.

**Test.** `tests/e2e/checks/test_other_plays.py::test_a_failure_stands_when_the_patch_is_tried_from_earlier`, seen to fail without the
fix.
