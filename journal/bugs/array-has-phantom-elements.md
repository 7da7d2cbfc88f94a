# An array behind a plain pointer had elements that do not exist
Kind: verdict. State: fixed.

**Found by** a model tester, who held `rerun --build` to plain builds of the same source.

**How it showed.** `make_unique<int[]>(10)` had 12 elements. `find` failed at step 0, and a true fix was not proved.

**Cause.** The heap rounds a block up, and does not keep the size that was asked for.

**Fix.** Where the last elements may be only that rounding, `#`, `each` and `table.unpack` are an error that gives the
range, and `inspect` shows the certain ones and says how many more there may be. Keeping the size would change the
world's format, and do nothing for recorded marks.

**Cost.** Such a check must loop up to the game's own count.

**Test.** `tests/e2e/replay/test_named_values.py::test_an_array_has_no_elements_that_only_its_block_has`, seen to fail without
the fix.
