# A harmless patch to a script with a weak table is inconclusive
Kind: verdict. State: open.

**Found by** a model tester (`lua_weak`). Another model wrote its test.

**How it showed.** A patch added only dead code. `rerun --build` was `inconclusive`, since `lua.cache[1]` was a table in the original and nil in the patch.

**Cause.** An entry that only one side's weak table has [is unsettled](lua-garbage-differs.md). The two scripts probably allocate different amounts, so their collectors run at different times. That was not traced.

**Fix.** None was tried. The first try would be to pass over an entry that nothing else reaches, provided that no later step reads it.

**Test.** Expected to fail, in `tests/e2e/patch/test_false_differences.py`: `test_dead_code_in_a_script_with_a_weak_table_is_no_difference`.
