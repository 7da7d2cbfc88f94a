# No fix of a crash could finish a step that goes on to read
Kind: other promise. State: fixed.

**Found by** a model tester: crash-fix-cannot-finish-step.

**How it showed.** Every true fix was `inconclusive` in a game that looks for a file, reads a variable or draws random bytes later in each step.

**Cause.** The room died before that read, and the patch was held to that step's readings.

**Fix.** In that step a patch also gets what the last 30 s of steps read, as a proof's other plays do: files as last seen, and new random bytes. The original does not, so a room that died of something else is still told apart.

**Cost.** Those steps' log is read once more.

**Test.** `tests/e2e/checks/test_obligations.py`.
