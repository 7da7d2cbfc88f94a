# A patch with a new field passed though it differed for a moment before the window
Kind: wrong answers. State: fixed.

**Found by** a model tester. 0.3.0 has it too: it compared values only at step 0 and at the window, and passed all seven patches of the tests below.

**How it showed.** "Equivalent" for a patch with a new field or global that changed a value in step 700 and put it back in 701. With `--from 0` it "Differs".

**Cause.** The patch played to the window alone, and only checkpoints had a world to compare with. A later attempt was held only to the first one's hashes at its stones, so it had the same hole.
Neither looked at `rdtsc` or at a server's decoder before the window.

**Fix.** The original plays beside a first attempt, and values are compared in every step. The cache keeps a print of each step, and a later attempt must have them all.
A doubt on the way is kept with the world. It voids a pass, and both builds then play from step 0 to say what it means. [The options](../confirming-by-induction.md#new-fields) are with the induction.

**Cost.** A first attempt takes twice the processor time, and so twice as long on one core. A later one hashes every step.

**Test.** In `tests/e2e/patch/test_induction.py`: `test_a_first_attempt_is_compared_in_every_step`, the three after it, and the later attempt `brief`.
