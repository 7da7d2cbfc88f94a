# A check could not tell a script's handles apart, or use them as keys
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** All light userdata were equal, and so were all coroutines. `dead[orc]` was `nil` for a userdata key, and
`type` of a table was "userdata".

**Cause.** Only a full userdata had its address in its text. A key was looked up by name or by index only.

**Fix.** Every handle has its address, functions too. Any other key is searched for among the entries. `type` says what it says
in the script.

**Cost.** A look-up by such a key reads the whole table.

**Test.** `tests/e2e/checks/test_check_meanings.py`, seen to fail without the fix.
