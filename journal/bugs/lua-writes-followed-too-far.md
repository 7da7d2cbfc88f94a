# Following a script's writes missed a moving variable, and took reads for writes
Kind: verdict. State: fixed.

**Found by** a model tester, as regressions from the fixes for [namesakes](constant-taken-for-namesake-state.md) and [callbacks](reload-resets-by-index.md).

**How it showed.** A false proof if the state is written as `room.door.stuck`, and `room` moves between tables. And a constant could not be tuned once it was passed beside a callback that writes a field of that name.

**Cause.** `room` was taken to lead only where it does in a new room. Every table beside a callback was given to its first two parameters.

**Fix.** A name that any function assigns to says nothing of where a write goes. `pcall` passes its arguments in order, and further arguments follow the element.
It is open for `each(DEFS, function(a, b) b.hp = 1 end)`: `b` is the element if `each` passes keys too, and that is the safe guess.

**Cost.** None.

**Ended by** [swapping functions](../swapping-lua-functions.md), which replaced the reload and these guesses.

**Test.** Its cases are in `tests/e2e/patch/test_scripts.py`.
