# A patch that only puts a bug off, or makes it far rarer, is proved
Kind: verdict. State: partly fixed.

**Found by** the project's own sets of patches, and again by two model testers.

**How it showed.** "Proved" for a patch that cures the bug until step 40,000, or only 30 times, or that turns one misfire in 100
into one in 500,000.

**Cause.** A proof is a finite number of plays, and for any such set some patch is right in just those.

**Fix.** One kind is now caught: the recorded inputs are played with the step number and clock 3,603,600 steps ahead, and that
counts if both builds fail in the step of the bug. The rest is open. A patch that counts its cures has the same world as a true
fix that keeps a statistic, until the count is reached, so doubting every counter would refuse those. The same holds of a game
that counts steps for itself. A bug that is rarer than one in the steps played cannot be met, and the same patch with a limit that
is never reached is a true fix. Only reading the code could tell them apart. The report says how many plays passed, and no more.

**Cost.** One more short play.

**Test.** `tests/e2e/test_other_plays.py::test_a_patch_that_cures_the_bug_only_in_a_rooms_first_hours_is_not_proved`, seen to fail
without the fix. The two after it are expected to fail.
