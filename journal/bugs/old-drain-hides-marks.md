# A drain that no command waited for hides marks later
Kind: hang. State: fixed.

**Found by** a model tester.

**How it showed.** Three recorders that a95e6c1 had drained were switched off after the upgrade. After the next restart, no mark
was listed.

**Cause.** Only a waiting `drain` command stored that a drain was done. So `--no-wait` or Ctrl-C left the same state.

**Fix.** Gateways store it themselves. The fact wins over that drain and nothing else, so it cannot hide an undo.

**Cost.** None.

**Test.** `Membership.ADrainThatNobodyWaitsForIsStoredAsDone` in `src/gateway/membership_test.cpp`. The case itself needs a build
of a95e6c1, and was not run again.
