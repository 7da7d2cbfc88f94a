# An import that a room of e554561 allowed ends a proof's plays
Kind: promise. State: open.

**Found by** a model tester. The fix for [a patch that calls what the original only imports](lua-patch-calls-system.md) caused it.

**How it showed.** A true fix is `inconclusive` if the game first calls an allowed import after the recording ends. The advice was to list files under `ASSETS`.

**Cause.** Such a room does not say what it allowed. Only the calls that the original makes in the recorded steps show it.

**Fix.** The report now names the call, and says to set `TICKREC_ALLOW_IMPORTS`, which proves the fix. To allow whatever the original calls in the same play
was dropped: a room that allowed nothing leaves the same recording, and a `pipe` that fails only in the sandbox would then pass a patch that a room would fail.

**Cost.** None.

**Test.** `tests/e2e/patch/test_hidden_calls.py::test_a_proof_allows_what_such_a_room_allowed_and_never_called`, expected to fail. The test before it has the advice.
