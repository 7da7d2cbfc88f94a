# A graft's verdict was not confirmed in the patch's own room
Kind: wrong answers. State: fixed.

**Found by** model testers: engine-set-up-skipped, known-14-change-before-the-window and known-23-batch-fails-sound-build.

**How it showed.** A patch that acts before the window got "No difference" or "Crashed".

**Cause.** The recorded world has the old code's work, and lacks the patch's.

**Fix.** `confirmation.cpp` plays such a patch from step 0 after the window, and gives that play's report unless it bears the window's out. A proof whose patch crashes is tried again from step 0, however late the mark is.

**What stays.** A graft's `differs` is not confirmed, so that a fix gets its first answer as quickly as before. It is true of the recorded world, and the report names the steps that were not played.

**Cost.** A harmless patch plays the whole session on one core, beside the original.

**What failed.** A first attempt confirmed in every trial, so `bisect` and `prove` had to opt out. Now only `rerun`, a batch and the page's report ask for it.

**Test.** `tests/e2e/patch/test_earlier_steps.py`. What stays has an expected failure in `tests/e2e/checks/test_open_luck.py`.
