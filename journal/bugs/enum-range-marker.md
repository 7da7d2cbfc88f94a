# Adding an enumerator was a difference, if a value had a second name
Kind: verdict. State: fixed.

**Found by** a model tester, who held `rerun --build` to plain builds of the same source.

**How it showed.** "original FIRST_MONSTER, patched IMP", where both were IMP.

**Cause.** Only a value's first name was followed.

**Fix.** All its names are followed. If they part, the one that now shares its number with another enumerator was the
marker. If that does not decide, the hand-over is refused and the difference is unsettled. Taking any shared name for
equal would have missed a patch that spawns the new first monster.

**Cost.** None.

**Test.** `tests/e2e/patch/test_false_differences.py::test_an_enumerator_is_not_known_by_the_marker_of_its_range`, seen to
fail without the fix.
