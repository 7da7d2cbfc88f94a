# A verdict rests on readings that the room never took
Kind: verdict. State: open.

**Found by** a model that read the code, the manual or the journal. Another wrote its test.

**How it showed.** A patch that acts on a rare value of `rdtsc` is "No difference". One whose cure depends on an allowed call's result is "Fixed", with a note.

**Cause.** Such a reading is made up, and only two values are tried. An allowed call is trusted not to reach the world.

**Fix.** None is possible in general: [the second reading](../second-reading-of-verdicts.md) agrees. Whichever values are tried, a patch that acts on one other value plays exactly as one that only times itself for a profiler. To doubt both would refuse the second, and an allowed call is allowed on the user's word.

**Test.** Expected to fail, in `tests/e2e/patch/test_open_verdicts.py`: `test_a_patch_that_acts_on_a_rare_reading_is_not_equivalent`. Expected to fail, in `tests/e2e/checks/test_open_proofs.py`: `test_nor_one_that_rests_on_what_an_allowed_call_gives`.
