# After a step stalled for 10 s, the hang's half-made record stood in for the real one
Kind: re-run. State: fixed.

**Found by** two model testers, who paused rooms inside a step that loads a file.

**How it showed.** Later marks were acknowledged, and about half never re-ran: "the live room died first". Widening the hang's mark broke it every time, and its aftermath lacked the run that follows the stall.

**Cause.** The hang's hold stores the stuck step as a run of its own. If the finished step is alone in its run too, the two pieces look alike, and a plan took whichever came first. The aftermath left out every run that overlapped the window's log.

**Fix.** A plan knows a one-step run's twins, a hold keeps them all, and the log's reader takes the one that finished. If a hold has only the stub, as stored ones may, the reader looks for the twin in the session. A flag on the piece was considered and dropped, since it misses what is already stored. The aftermath leaves out only runs that the window's hold has. A hang's own mark still counts a re-run that hangs in its step as a match, or a step that is really slow could no longer be proved fixed. A stored mark that has only the stub cannot be mended once the real run is evicted.

**Cost.** One more look-up, when a one-step run is unfinished.

**Test.** `tests/e2e/record/test_stalls.py`, seen to fail without the fix, and `Window.AHoldKeepsBothRunsOfAStepThatHungAndThenEnded`.
