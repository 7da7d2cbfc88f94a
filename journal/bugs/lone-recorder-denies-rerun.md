# One recorder that was cut off denied a re-run
Kind: wrong answer. State: fixed.

**Found by** a model tester's record check.

**How it showed.** With no gateway, one of five recorders lost its links to the others, but not to the engineer. 14 of 60 re-runs failed with "none of its holders answers", though all three did.

**Cause.** A command believed the first recorder that replied, and took that one's failure to reach the others for their silence.

**Fix.** Only the command's own reach counts. If a survey names enough silent recorders to hide a mark, and at most 16, the command asks each of them itself.
If there are more, or if a recorder says that most of its links are silent, it asks another. To ask another in every case would have missed seeds that all reach everybody but the holders, and would have repeated surveys in any partition.

**Cost.** A quarter of a second for each survey, while three to 16 recorders are frozen.

**Tests.** `LoneSeed.ThatReachesNobodyHidesNoMark` and `LoneSeed.NorDoSeedsThatReachAllButTheHolders`, among 5, 12 and 60 recorders.
