# Lua keys that look alike were paired by their addresses
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** A false "Differs", with the values of other entries, for a table that is keyed by entities, coroutines or closures, and any patch that allocates differently.

**Cause.** Keys with one fingerprint were sorted by address, and paired in that order with no doubt.

**Fix.** Such entries wait until the end of the walk. A key that another route has paired goes with its partner. The others go by a digest of what their keys and values lead to. Where that leaves a choice the pair is doubtful, unless its values differ however they are paired. A digest alone would not do: entities that look the same may still be told apart by a list that holds them.

**Cost.** A difference deep behind several keys that look alike, and that nothing else leads to, is `inconclusive`.

**Test.** `tests/e2e/patch/test_counterparts.py::test_lua_keys_that_look_alike_are_not_paired_by_address` and `test_a_difference_behind_such_a_key_is_that_of_its_own_entry`, seen to fail without the fix.
