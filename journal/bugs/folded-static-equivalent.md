# A static that one build folded away was not compared
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** A patch removed the only write of a static, or added the first. The verdict was "Equivalent".

**Cause.** Globals were paired by their symbols, and the compiler gives such a static none.

**Fix.** `BuildPair::folded_globals` has those that the other build defines with no memory. One that has been written is a doubt. The first try missed a static
that only the patch keeps, because the quick comparison of words looked only at paired globals.
The second took an inlined function's plain local for a folded static, since only its copies have a place.

**Cost.** The verdict is `inconclusive`, since debug information does not say whether the static was never written or never read.

**Test.** `test_a_static_that_one_build_folds_away` in `tests/e2e/patch/test_uncompared_state.py`, seen to fail without the fix.
