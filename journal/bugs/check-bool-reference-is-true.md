# In a check, a reference to a `bool` was always true
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** `expect(door.powered)` passed for a `const bool&` or a `bool*` that led to `false`, and for an `atomic_flag`.

**Cause.** Both were objects, and Lua takes any object for true.

**Fix.** A reference and a flag read as their `bool`. A pointer is true unless it is null, as in C, and `if` and `not` cannot be told
otherwise. `expect` of one that points to `false` is an error, since it may mean either.

**Cost.** `[0]` of such a reference no longer works.

**Test.** `tests/e2e/checks/test_check_meanings.py`, seen to fail without the fix.
