# A verdict rested on a call that failed only in the sandbox
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** "No difference" for a patch that changes the world if `pipe()` works, and "Proved" for one that calls
`getrusage`.

**Cause.** A live room names such a call as an obstacle. A re-run's player saw it too, and nobody asked.

**Fix.** The player names each such import as it is first called. If the recorded build lacks it, and `TICKREC_ALLOW_IMPORTS`
does not name it, the verdict is inconclusive, and a play says nothing. One that the recorded build has may have been allowed in
its room. A patch that crashes in the step of the call is still said to crash.

**Cost.** A patch that only prints what such a call gives needs a scope, as it would in a room.

**Test.** `tests/e2e/patch/test_unrecordable_patches.py`, seen to fail without the fix.
