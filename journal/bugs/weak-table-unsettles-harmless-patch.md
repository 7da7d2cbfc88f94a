# A harmless patch to a script with a weak table is inconclusive
Kind: verdict. State: fixed.

**Found by** a model tester (`lua_weak`). Another model wrote its test.

**How it showed.** A patch added only dead code. `rerun --build` was `inconclusive`, since `lua.cache[1]` was a table in the original and nil in the patch.

**Cause.** The window was `equivalent`, since a swap keeps the collector's pace. The doubt came from the confirmation in the patch's own room, where loading another text has allocated another amount. An entry that only one side's weak table has [is unsettled](lua-garbage-differs.md).

**Fix.** The confirmation then plays from a swap in step 0, [as for an order by addresses](script-order-by-address-differs.md).

**Cost.** That play. A patch that itself makes other garbage is still `inconclusive`, and the game can see that difference.

**Test.** `tests/e2e/patch/test_false_differences.py::test_dead_code_in_a_script_with_a_weak_table_is_no_difference`.
