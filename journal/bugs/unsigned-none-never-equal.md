# A `uint32_t` of -1 never equalled -1
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** `carrier ~= -1` always held, and `kills:has(-1)` never did.

**Cause.** The value became a 64-bit Lua integer.

**Fix.** Comparing two integers that are equal only in 32 bits is an error. A key is converted as the game converts it.
The first try also refused an `int64_t` of 4294967295 beside -1. `lua_widths.cpp` now notes which numbers were read as 32 bits.

**Cost.** A check that compares such integers now gets an error.

**Test.** `tests/e2e/checks/test_silent_passes.py`.
