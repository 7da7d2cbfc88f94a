# A script's patch that only made garbage was a difference
Kind: verdict. State: fixed.

**Found by** a model tester, who held `rerun --build` to plain builds of the same source.

**How it showed.** "Differs" at `_UBOX*` in the registry, or at an entry of a weak table.

**Cause.** Lua's library notes that metatable when it first builds a long text. And nothing read `__mode`.

**Fix.** That key is left out. An entry that only one weak table has is unsettled, if the collector may have taken it.

**Cost.** None.

**Test.** `tests/e2e/patch/test_false_differences.py::test_what_luas_own_library_notes_is_no_state` and
`test_what_a_weak_table_loses_settles_nothing`, seen to fail without the fix.
