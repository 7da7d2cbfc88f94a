# Every patch was inconclusive if the game itself made an unrecordable call
Kind: verdict. State: fixed.

**Found by** a model tester, on [the fix](lua-patch-calls-system.md) that allows a patch only its room's imports.

**How it showed.** A game calls `signal` once, or SQLite calls `fchown`. Its marks say `cannot_rerun` and re-run exactly. Even the same build was then "Inconclusive: the patch calls signal".

**Cause.** Only the room's list was allowed, and not what the original calls too.

**Fix.** If the log says that the room met an obstacle, the original plays set-up and the same steps first, and the patch may call what it calls.

**Cost.** On such a mark a patch costs one more play of the original, and a part of another for each import.

**Test.** `tests/e2e/patch/test_hidden_calls.py::test_the_originals_own_call_is_not_put_down_to_the_patch` and the test after it, seen to fail without the fix.
