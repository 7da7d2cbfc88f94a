# A graft misaligned a global
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** Clang raised the alignment of a static struct to scale its four floats at once. The graft kept the old address, and the verdict was
"Crashed".

**Cause.** Placement did not look at the alignment of a piece of data.

**Fix.** A piece gets an old address only if that is aligned as the piece needs.

**Cost.** Such a patch plays from step 0.

**Test.** `test_a_global_keeps_the_alignment_that_the_patch_gives_it` in `tests/e2e/patch/test_uncompared_state.py`, seen to fail without the fix.
