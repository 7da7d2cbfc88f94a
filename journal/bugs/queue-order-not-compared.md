# "No difference" when a multiset's equal keys changed their order
Kind: verdict. State: fixed.

**Found by** a model tester of [the fix for keys that look alike](pointer-keys-that-look-alike.md).

**How it showed.** A `multiset<Enemy*, ByHealth>` is first in, first out. A patch that queued two enemies the other way round gave "No difference". That fix had widened an older hole, which needed keys that differ. It had also turned plain differences `inconclusive`: among keys that point to members or to constants, and where every value differs.

**Cause.** Tables were paired by key, whatever their order. And a key was identified only if it pointed to the start of an element in the world.

**Fix.** A multiset or multimap with the game's own comparator is compared in order. A key is identified by the member or constant that it points to. Keys that nothing identifies are paired by their values, and only those that still look alike are a guess.

**Cost.** A multiset whose own comparator orders by address now shares [the false difference of any such sort](ordered-by-address.md).

**Test.** `test_the_order_of_a_queues_equal_keys_is_state` and `test_a_difference_that_no_pairing_would_remove_is_named` in tests/e2e/patch/test_lookalikes.py, seen to fail without the fix.
