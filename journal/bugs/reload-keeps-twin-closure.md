# An edited Lua function went on running if another had its old code
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** The world keeps an empty handler, which the patch fills in, and the script has a second empty one. "No difference", and a true fix "still fails".

**Cause.** A kept closure counted as stale only if its code was nowhere in the new script.

**Fix.** A closure that the reload has replaced elsewhere is judged by its own successors. At first one with other code was enough, so a patch that only put another function in a slot was `inconclusive`. Any other is stale if some replaced function had its code more often than the successor has.

**Cost.** A patch that moves such a closure's text into another function starts from step 0.

**Ended by** [swapping functions](../swapping-lua-functions.md), which replaced the reload and these guesses.

**Test.** Its cases are in `tests/e2e/patch/test_scripts.py`.
