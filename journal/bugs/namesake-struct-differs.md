# A change to one of two namesake structs gave a false difference
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** Two files had a private `State` of one shape, and a patch added a field to one. The verdict was "Differs".

**Cause.** It was enough that each of the original's records fitted some namesake of the patch.

**Fix.** Each of the patch's must fit one of the original's too, in a graft and in the comparer.

**Cost.** Behind a `void*`, such a patch is `inconclusive`.

**Test.** `test_one_of_two_namesakes_may_grow` in `tests/e2e/patch/test_stale_world.py`.
