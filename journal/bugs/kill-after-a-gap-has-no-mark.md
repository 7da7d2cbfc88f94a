# A room that was killed after a gap got no mark
Kind: loss. State: fixed.

**Found by** a model tester, as gaps.py.

**How it showed.** An uplink was frozen until its room had dropped steps, and the room was killed before it thawed. The log said "mark not saved".

**Cause.** The steps after a gap need a checkpoint, which only a live room can give. The mark was of the last such step, so it was refused, and nobody could press again.

**Fix.** The mark of a crash or a hang then goes on the last step that can be re-run. It keeps the note, the signal and the backtrace, and names the failure's step as `unreached_step`. So does one whose log ends in a gap. Its re-run is `inconclusive` and says why, where it had been a plain "Identical". So is a patch that changes nothing in those steps: at first one could pass as `equivalent`, as a model tester found in gap-crash-passes-batch. The failure itself cannot be played: its world and its inputs are gone.

**Cost.** None.

**Test.** `Marks.AKillThatNoCheckpointLeadsToIsMarkedBeforeTheGap`, and `test_stalls.py::test_a_room_that_is_killed_after_a_gap_has_a_mark_of_the_steps_before_it`.
