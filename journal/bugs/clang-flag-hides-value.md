# A static that Clang keeps as a flag was compared as that flag
Kind: verdict. State: fixed.

**Found by** a model tester, who held `rerun --build` to plain builds of the same source.

**How it showed.** `speed = 5` against `speed = 7` was "No difference" until something used it.

**Cause.** Its location is an expression of the flag, which was not read.

**Fix.** The expression gives both values. The variable is read, compared and handed over by those, and a value that the
patch cannot hold refuses the hand-over.

**Cost.** None.

**Test.** `tests/e2e/patch/test_compared_state.py::test_an_integer_that_clang_keeps_as_a_flag_is_compared_by_its_value`, seen
to fail without the fix.
