# `tonumber` gave nil for a large id or a reference, and rounded a large id's digits
Kind: verdict. State: fixed.

**Found by** a model tester, as a lead.

**How it showed.** An id of 2^63 or more that a check parsed from a message was unequal to the world's. Its `type` was "userdata".

**Cause.** Such a number and a pointer to a number are objects to Lua, and its own `tonumber` reads so many digits as a float.

**Fix.** `tonumber` reads a text as the check's own numerals are read, and follows a pointer as an operator does. `type` says "number".

**Cost.** Of the `math` library only `abs`, `ceil` and `floor` take what `tonumber` now gives for such digits; the rest need `+ 0.0`. A model tester showed that at first none did.

**Test.** The last two tests of `tests/e2e/checks/test_check_values.py`, seen to fail without the fix.
