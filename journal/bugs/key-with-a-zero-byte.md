# In a check, a script's key with a zero byte was cut short
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** `expect(not w.lua.banned["a\0b"])` passed though the table had that key, as it may if ids are packed.

**Cause.** `index_part` took the key as a C string.

**Fix.** It takes the key's length too.

**Cost.** None.

**Test.** `test_a_scripts_key_may_have_a_zero_byte` in `tests/e2e/checks/test_check_values.py`, seen to fail without the fix.
