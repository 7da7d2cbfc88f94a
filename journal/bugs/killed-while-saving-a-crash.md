# A room that was killed while it saved its crash re-ran as identical
Kind: verdict. State: fixed.

**Found by** a model tester, as cut.py.

**How it showed.** A step read 250 MiB and crashed. The room and its uplink were killed within a second. The mark said killed, and "the cause lies outside the game".

**Cause.** The rescue log's writer was still copying an earlier state of that step, so it had not yet written of the crash. The last record of a room that was only killed passed for a whole one.

**Fix.** Before it copies more than 1 MiB, the writer logs that it lags, and afterwards that it does not. It also lags while the disk has no room for the running step. The last step of a log that lags is noted as cut short, so a re-run that lacks a reading is `inconclusive`. The crash cannot be had: its readings died with the room.

**Cost.** A room that is only killed during such a copy is `inconclusive` too, if its step reads on.

**Test.** `TwoFiles.SayThatAKilledStepIsCutShortWhileTheirWriterLags`.
