# A write that capture misses gives a wrong live hash, and goes unnoticed if it is soon overwritten
Kind: re-run. State: open.

**Found by** reading the code. It has never been seen in a game that keeps to the rules.

**How it showed.** Only in a test that writes the world from outside the game. A model tester compared 21,731 steps of four builds with and without write marks, and no hash differed.

**Cause.** A step checks eight pages, and a whole world is checked only every 10 s or more.

**Fix.** None is possible within 2 ms. Only a read of the byte, or the processor's own tracking, can see a write that has no mark. Hashing 40 MiB took 2.4 ms at best on one core (XXH3, the best of 41, in a 32-core virtual machine), and it would have to end before the next step. The processor's tracking is `TICKREC_WRITE_MARKS=off`, whose page faults are what [marks were made to avoid](../write-marks.md). To protect the world between steps would kill a server that writes it, and miss a write during a step.

Nor would noticing save the mark. A write from outside the game is in no log, so no re-run can repeat it. It would only turn `diverged`, which the mark's proof gives, into an earlier refusal.

**Cost.** None.

**Test.** `Capture.DISABLED_AShortLivedWriteThatHasNoMarkIsHashedOrNoticed`, which `tests/e2e/cluster/test_open_bugs.py` expects to fail.
