# A restored engine's `load` got old or no answers
Kind: re-run. State: fixed.

**Found by** a model tester, as pack-file-second-level, load-gets-stale-file and load-reads-own-file.

**How it showed.** `load` read the current level of a pack, a file that had been edited, or one that the engine had written. Commands failed, or the mark diverged. A patch that began to use the edited file was "No difference". A variable in `load` came from the re-running machine.

**Cause.** Only a path's first answers were kept, its bytes only from one step, and none after the step's own change.

**Fix.** The uplink also keeps each answer that adds to those or changes them, with its step. `load` and the steps get what the room had last read by the checkpoint. Statics keep the first answers. See [the design](../first-answers.md#later-answers).

**Cost.** Up to 32 MiB and 512 pieces more in each mark of an engine that reads much, and a copy of all its answers in the uplink's memory.

**Test.** `test_engines_answers.py`, from `test_load_reads_what_the_room_last_read` to `test_a_patch_that_starts_to_use_an_edited_file_differs`. `test_one_that_asks_for_too_much_is_played_from_step_0` reads twice as much, to stay above the limit.
