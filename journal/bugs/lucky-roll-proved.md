# An extra roll of the dice was proved
Kind: wrong answers. State: open.

**Found by** a model tester.

**How it showed.** "Fixed" for a patch that only draws one more random number.

**Cause.** No input moved those dice, so every play had the recorded ones.

**Fix.** Tried and taken out: such a patch also played the session's inputs in rooms with other seeds. That mended the case, but nine tests of true fixes and their reasons failed, since in another room their checks or games fail for other reasons. Untried: count such a play only if the original gets as far as the marked step.

**Test.** `tests/e2e/checks/test_obligations.py`, expected to fail.
