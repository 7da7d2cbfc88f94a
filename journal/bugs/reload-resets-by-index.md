# A script's state that is set by an index passed for a constant
Kind: verdict. State: fixed.

**Found by** a model tester, who tried to break the fix of [state that passes for a
constant](reload-state-passes-for-constant.md).

**How it showed.** A patch that edits the first value of `flags[1]` was put to the test with that value, which the game had
since written over and back. That gave a false "Differs", or a false proof.

**Cause.** Only assignments by name made a value state.

**Fix.** So does one to its table by an index or a computed key. Taking every table that is passed to a function for
state would refuse the tuning of any table of kinds. So each function's writes to its parameters are followed to its callers, by the names
that the world has for it, and so are writes to a table's elements, as in a loop by `pairs` or `next`. A second tester got false proofs through a
local helper, a callback and `pcall`. So inner functions are followed too, and a function that is an argument is taken to get the other arguments and their elements. It is open for an alias, such as a function's result
or a second key that holds the table. The world shows nothing: the value is as it started. Before 20 minutes a proof plays from step 0 too.

**Cost.** Tuning a table that the script also writes by index starts from step 0.

**Ended by** [swapping functions](../swapping-lua-functions.md), which replaced the reload and these guesses.

**Test.** Its cases are in `tests/e2e/patch/test_scripts.py`.
