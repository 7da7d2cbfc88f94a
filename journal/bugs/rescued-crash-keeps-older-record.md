# A crash re-ran from an older record of its step, as identical
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** A step read the start of a large file, paused, read a small one and crashed. The re-run blamed something outside the game. The pause was a stall, or the uplink died with the room.

**Cause.** Of a step's records, the one with most bytes counted as the latest. But what a step has read ahead and not used is taken back.

**Fix.** The rescue log numbers its records. Stored ones go first by how many readings they have, which never falls, and that mends stored marks too.

**Cost.** 8 bytes a step in the rescue log.

**Test.** `TwoFiles.GiveTheLatestRecordOfARunningStepThoughItIsSmaller`, and `test_stalls.py::test_a_later_record_of_a_step_may_be_smaller`.
