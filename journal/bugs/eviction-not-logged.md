# Some eviction was not logged
Kind: wrong answer. State: fixed.

**Found by** a model tester.

**How it showed.** In `eviction-not-logged`, the load driver found gaps that no recorder's log explained.

**Cause.** A recorder logged only steps that its own history could restore when they went. Log that came after an evicted base, or after one for which there was no room, had no line.

**Fix.** It logs the steps of all log that goes, those that only an evicted shortcut led to, and those that arrive with no base for lack of room. The first of these alone left three gaps unexplained. With all, two runs of that workload had none.

**Cost.** A line a second for each session that has no base on a tight recorder.

**Test.** `Evicting.LogsTheLogThatHadNoBaseHere` and `Evicting.LogsTheStepsThatFollowABaseForWhichThereWasNoRoom`.
