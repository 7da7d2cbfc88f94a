# A hung room's session loses its log from step 0
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** The start of a session with a hang's mark was evicted like unmarked history.

**Cause.** A start was spared only if the streamed log reached the marked step. A step that hangs is only in its mark.

**Fix.** What the session's holds cover counts too.

**Cost.** None.

**Test.** `Evicting.SparesTheStartOfASessionWhoseMarkedStepIsOnlyInItsMark`.
