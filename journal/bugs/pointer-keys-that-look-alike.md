# A set of pointers to values that look alike was a false difference
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** A game keeps new, equal enemies in an `unordered_set<Enemy*>`, and never iterates it. A patch that only makes a temporary gave "Differs". e554561 does the same.

**Cause.** Keys were paired by a fingerprint of what they point to. Equal ones were paired in the table's order, which is that of addresses.

**Fix.** Such a table waits until the owners have been compared, and its keys are paired as those were. Keys that only the table leads to are paired by a guess, so a difference behind them is `inconclusive`.

**Cost.** Once such a table has another order in the two builds, a later difference is `inconclusive`, as it already was for keys that differ.

**Test.** `test_keys_that_look_alike_are_paired_as_their_owners_are` and `test_keys_that_nothing_tells_apart_make_no_false_difference` in tests/e2e/patch/test_lookalikes.py, seen to fail without the fix.
