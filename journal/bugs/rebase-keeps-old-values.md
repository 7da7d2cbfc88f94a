# `rebase` kept old tuned values, and renumbered flags kept their old bits
Kind: wrong answers. State: partly fixed.

**Found by** a model tester, beside rebase-shuffles-enum-array, and as K34.

**How it showed.** A field that the new build starts at 8 stayed 3. An `unsigned` with `kBurns` set came to mean another flag, with no note.

**Cause.** Debug information has neither first values, nor what a plain integer holds.

**Fix.** Both are [learnt from the two builds' rooms](../learning-fields.md).

**Cost.** A rebase plays two more rooms for the length of the window. If names are renumbered or values tuned, it also plays the session from step 0. A mark whose flags or arrays are converted now needs a check.

**What is left.** With the start gone, flags that neither the set-up nor the window's inputs set keep their old bits. The report says that they may. No fix is possible there: `flags = 1` and `level = 1`
leave the same bytes and the same debug information. If only the recorded tuning meets the bug, or there is no check, that is kept, and named.

**Test.** `tests/e2e/patch/test_rebased_values.py`. `test_so_do_flags_that_only_lost_steps_set` is expected to fail.
