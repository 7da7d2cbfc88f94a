# A recorder's new address stalls F8 for a minute
Kind: hang. State: fixed.

**Found by** a model tester.

**How it showed.** One of three recorders came back at a new address. Presses in running rooms took 28 to 73 s.

**Cause.** A hold's maker asked for recorders other than the ids that it had tried, so it was never told the new address.

**Fix.** It also names the addresses at which it tried them, and a recorder is left out only if both match.

**Cost.** None. Older rooms still wait.

**Test.** `Membership.ARecorderThatHasMovedIsPlacedForARoomThatTriedItsOldAddress` in `src/gateway/membership_test.cpp`.
