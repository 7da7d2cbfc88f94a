# An engine lost its old answers when it was taken over, served or rebased
Kind: re-run. State: fixed.

**Found by** a model tester, as taken-over-engine-marks-fail, take-over-redraws-static, served-load-reads-real-disk, served-patch-lacks-answers and rebase-refuses-engine-static.

**How it showed.** After a take-over, statics drew new random numbers, and marks did not re-run if `load` or a static read a file. A served engine's `load` read the real disk. A served patch and a rebase stopped at a static's file.

**Cause.** Only a re-run's player was given first answers. A live room logged nothing of `load`, and did not flag the step in which an engine first asked.

**Fix.** The resume point carries the answers. A served room may have them all. A room that takes over gets the statics' draws, and logs those and what `load` reads as its set-up. A rebased build gets them too, since it must then play as the room did, and the new mark keeps them. The server must be linked with the new SDK.

**Cost.** None.

**Test.** `test_engines_answers.py`, from `test_an_engine_that_read_a_file_can_be_taken_over_and_served` to `test_an_engine_whose_static_read_a_file_can_be_rebased`.
