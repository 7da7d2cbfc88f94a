# A proof waived its play from step 0 if that was cut short
Kind: verdict. State: partly fixed.

**Found by** a model tester, on e554561 too.

**How it showed.** A patch fixed the bug, and retuned what a join gives, which broke the check and moved an early kill by a step. Each kill reads a file. A young mark's proof said "Proved".

**Cause.** The play from step 0 had only what the room read in each very step, so it ended at that kill. Only a failure of that play counted.

**Fix.** If it ends before it has passed the bug's step, it is played again with each file as the room last saw it, as the other plays are. If that ends as early, the proof is `inconclusive`.

**Cost.** One more play of the session then. A true fix needs `--from` if its own past wants a file that the room never read, or moves a call that the usual files cannot answer:
a model tester showed `create_directories`, an SQLite write and `random_device`. Those were proved before. It was kept, since nothing tells them from a patch that spoils the room's start.

**Test.** `tests/e2e/checks/test_other_plays.py::test_a_read_that_moves_does_not_waive_the_play_from_step_0`, seen to fail without the fix. The test after it is expected to fail.
