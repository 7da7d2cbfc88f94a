# State that a callback writes was taken for a constant
Kind: verdict. State: fixed.

**Found by** a model tester, on the fix of [writes that were followed too far](lua-writes-followed-too-far.md).

**How it showed.** A false proof on a late mark for a patch that edits a first value, if the game writes it by `timed("label", f, door)`, `each(DOORS, f, dt)` with `f(key, door, dt)`, `pcall(each, DOORS, f)` or `xpcall`.
And `DEFS.boss.hp` could not be tuned if `state.boss.hp` is written and a `restart` assigns `state`.

**Cause.** Which parameter a callback gets a table in was guessed from the call alone. Any assignment made a name one that moves between tables.

**Fix.** `pcall` and `xpcall` are calls of their first argument. The helper's own code says whether it passes a table's elements, and whether after their keys. One that passes none may pass its further arguments from the first place on.
These only add writes to those that were known.
To count a helper that walks `self.units`, or passes its first argument on, as passing elements was built and undone: a helper with a second callback then hid the first one's writes.

To take a name that is given only new tables for one that does not move was built and undone: a model tester had a false proof through `level = {door = d}`. So the `restart` case is open.

**Cost.** A constant cannot be tuned on a late mark if it is passed just after a callback that writes a field of that name through its first parameter, to a function that is not seen to pass it the elements of a parameter.

**Ended by** [swapping functions](../swapping-lua-functions.md), which replaced the reload and these guesses.

**Test.** Its cases are in `tests/e2e/patch/test_scripts.py`.
