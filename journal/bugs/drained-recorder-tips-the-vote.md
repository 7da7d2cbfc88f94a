# A drained recorder that still ran let half the machines release with a revoked token
Kind: access. State: fixed.

**Found by** a model tester, who was given the fix to break.

**How it showed.** Six machines were split three and three, with a drained seventh on one side. On the other, `revoke` said that the token could no longer release marks. It then did.

**Cause.** The fix for lost machines left a retired recorder out of the witnesses only while it was silent, so the two sides counted differently.

**Fix.** A retired recorder is no witness, up or not.

**Cost.** None.

**Test.** `Operations.ADrainedRecorderThatStillRunsDoesNotMakeHalfTheMachinesAMajority`, seen to fail without the fix.
