# A kept Lua function was not seen to be stale if its code lived on elsewhere
Kind: verdict. State: fixed.

**Found by** a model tester. The fix of [a slot that gets another function](reload-keeps-twin-closure.md) caused it.

**How it showed.** A late patch was proved though its new code never ran. It moved a kept function's body into an inner one, or gave one of two users of a shared `noop` a real handler.

**Cause.** The old code counted as unedited if any one successor had it, even within itself.

**Fix.** If some place that had the function now has other code, the kept one is stale unless it is shown to come from elsewhere: another place has the same code anew, only named keys keep it,
and each function that assigns to those keys names an unchanged place. What the top level assigns shows in a new room. A computed key may be any key, as later testers showed with `for k, v in pairs(kind) do e[k] = v end`. A place is known only by its name, so what is assigned to a source's name is followed too: a tester passed the function through a new table whose key an unchanged one has. Without these exceptions three right answers became `inconclusive`.

**Cost.** A late patch that gives a slot another function is `inconclusive` if the state keeps the old one and the code does not plainly show where from: a list, a setter, `a and b or c`, or any store by a computed key anywhere in the script, which most scripts have. The world is the same whichever place it came from.

**Ended by** [swapping functions](../swapping-lua-functions.md), which replaced the reload and these guesses.

**Test.** Its cases are in `tests/e2e/patch/test_scripts.py`.
