# A refused press that was kept for later lost its steps from the unsent file
Kind: loss. State: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** The file shrank from 27 MB to under 10 when an earlier mark completed. Once the recorders had evicted the session, the press was dropped and `--send-unsent` exited 0.

**Cause.** A mark that was put off no longer kept its steps in the spool, from which the file is made again.

**Fix.** It keeps them for as long as the uplink runs.

**Cost.** None.

**Test.** `Unsent.ARefusedPressKeepsItsStepsWhileTheRestIsSent`, seen to fail without the fix.
