# Globals whose symbols start with `__` or `_ZG` were never compared
Kind: verdict. State: fixed.

**Found by** a model tester, who held `rerun --build` to plain builds of the same source.

**How it showed.** "No difference" for a C compound literal, a temporary that a global reference keeps, or `int __hits`.

**Cause.** Every such symbol was taken for the compiler's own.

**Fix.** Within the world, only guards and the symbols of coverage tools and sanitizers are. Debug information gives a
temporary no type, so a difference in one is unsettled.

**Cost.** None.

**Test.** `tests/e2e/patch/test_compared_state.py::test_a_global_is_compared_whatever_its_symbol_is_called`, seen to fail
without the fix.
