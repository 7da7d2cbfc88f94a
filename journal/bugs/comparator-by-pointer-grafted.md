# A set was searched in another order
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** A patch changed a comparator that a set held as a function pointer or a `std::function`. The graft missed keys in the old tree.

**Cause.** An unchanged search counted as an unchanged order, though it called through a pointer.

**Fix.** With such a table, the world must point to no changed function that gives a result.

**Cost.** A game with such a table plays from step 0 for a patch to any stored callback that gives a result.

**Test.** `test_a_set_is_not_searched_in_another_order` in `tests/e2e/patch/test_stale_world.py`.
