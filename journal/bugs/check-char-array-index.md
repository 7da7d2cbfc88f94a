# A check that indexed a `char` array read `nil`, and passed
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** `map[y][x] ~= "#"` held inside a wall, and half a fix was proved.

**Cause.** A `char` array reads as a text, and Lua looks an index of a text up in its string library.

**Fix.** That is now an error, which says to use `byte`. Giving the character would have been a guess between a number and a
text, and the other kind of comparison would still have passed in silence.

**Cost.** None.

**Test.** `tests/e2e/checks/test_check_meanings.py`, seen to fail without the fix.
