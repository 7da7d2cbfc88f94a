# The bin cannot be emptied with any recorder down
Kind: other promise. State: fixed.

**Found by** a model tester.

**How it showed.** `release --now --state released` purged nothing, and blamed silent recorders.

**Cause.** Any filter of states without `held` was taken to ask for missing copies. One of `held` and `lost` was not.

**Fix.** A filter waits for silent recorders just if one more copy could put a mark in a state that it leaves out.

**Cost.** None.

**Test.** `Changes.TheBinIsEmptiedThoughARecorderIsDown`.
