# A crash in a step that read over 512 MiB re-ran as identical
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** The mark said that step 61 crashed. The re-run said that steps 0 to 60 were identical, and nothing of the crash.

**Cause.** A step that reads more than the log takes is a gap, so the mark moved to the step before it.

**Fix.** If the room ends or hangs in such a step, the step is kept with its actions and its clock, and is noted as cut short. The re-run is `inconclusive`, and says why.

**Cost.** None.

**Test.** `test_stalls.py::test_a_crash_after_more_reading_than_a_step_can_log_is_inconclusive`.
