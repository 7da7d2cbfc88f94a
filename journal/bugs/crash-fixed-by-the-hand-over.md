# A crash that only the hand-over made go away was proved fixed
Kind: verdict. State: fixed.

**Found by** a model tester, on marks after 20 minutes and on exports.

**How it showed.** "Proved" for the very build that read past its world's end, and for a patch that only swaps two fields, of a
room that had leaked its heap full or read a popped element.

**Cause.** A hand-over makes the world larger, and the control got less room than the patch, or did not run if no code had
moved. And only a vector's live elements were converted.

**Fix.** The control gets as much room as the patch, and runs whenever a world has grown and the live room did not finish the
last step. If it does not crash either, the patch starts from step 0 or is inconclusive. A vector's spare elements are converted
too, as far as they make sense.

**Cost.** A true fix of such a crash needs `--from 0` on a late mark.

**Test.** `tests/e2e/patch/test_vanishing_crashes.py`, seen to fail without the fix.
