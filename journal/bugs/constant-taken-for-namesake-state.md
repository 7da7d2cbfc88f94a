# A Lua constant passed for state, since a written table had its name
Kind: verdict. State: fixed.

**Found by** a model tester, as a regression from [following a script's writes](reload-resets-by-index.md).

**How it showed.** Tuning `DEFS.enemies.orc.hp` was `inconclusive` on a late mark, as "the game's state", because a loop writes to `state.enemies`.

**Cause.** A write was matched by its table's last name alone.

**Fix.** The name before that is kept too. The write does not count if a new room has tables of that name, none of them has the constant's table under that key, and no function
assigns such a key from its namesake. Two functions of one name are still taken for one, which can only cost an answer.

**Cost.** None.

**Ended by** [swapping functions](../swapping-lua-functions.md), which replaced the reload and these guesses.

**Test.** Its cases are in `tests/e2e/patch/test_scripts.py`.
