# A worker showed another mark's patched values, and died of an empty range
Kind: wrong answer. State: fixed.

**Found by** a model tester.

**How it showed.** Two marks of one session were viewed with one patch. A `from` after `to` ended three workers.

**Cause.** The cache's key lacked the step at which the patch takes over. Steps that a request named were not checked.

**Fix.** The key has that step, and an empty range is refused.

**Cost.** Each patched view locates its mark.

**Test.** `tests/e2e/cluster/test_patched_views.py::test_a_view_is_of_its_own_marks_patch_and_of_some_steps`.

**Also shown by** one-request-kills-workers.
