# A graft's verdict is not confirmed in the patch's own room
Kind: wrong answers. State: open.

**Found by** model testers: engine-set-up-skipped, known-14-change-before-the-window and known-23-batch-fails-sound-build.

**How it showed.** A patch that acts before the window gets "No difference" or "Crashed".

**Cause.** The recorded world has the old code's work, and lacks the patch's.

**Fix.** Tried, and not landed: play from step 0 after the window, and give that play's verdict if it differs. It mended the first two cases. About 15 tests then failed, some since they assert today's rule, and they were not all traced.

**Test.** `tests/e2e/patch/test_open_wrong_answers.py`, expected to fail.
