# With no debug information, moved fields were a difference
Kind: verdict. State: fixed.

**Found by** a model tester, who held `rerun --build` to plain builds of the same source.

**How it showed.** "Differs" for two reordered fields, in a game built with `-gsplit-dwarf`.

**Cause.** From step 0 the heap was compared as bytes, and no type was known to have changed.

**Fix.** Games are built with `-gno-split-dwarf`. If a build has no debug information all the same, a difference in
bytes is unsettled.

**Cost.** Such a build gets `differs` only for its messages.

**Test.** `tests/e2e/patch/test_false_differences.py::test_without_debug_information_bytes_settle_nothing` and
`test_a_build_that_asks_for_split_debug_information_keeps_its_types`, seen to fail without the fix.
