# `status` is quiet while every F8 is refused
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** With one large disk, or one small zone, presses were refused at 58 to 71% of all shares. One refusal read "3
recorders are needed and 3 had room".

**Cause.** Only the sum of the shares was tested.

**Fix.** `status` asks whether a mark could be placed: it warns unless enough machines, in two zones if there are two, are under
80%. The refusal names the zone. Recorders whose disks are full are still placed as a last resort, so that a press is refused and
does not wait.

**Cost.** None.

**Test.** The two `StatusWarns` tests in `src/gateway/membership_test.cpp`, and `HoldMaker.NamesTheZoneWhenOnlyOneHasRoom`.
