# A released mark re-ran in a large fleet after restarts
Kind: access. State: fixed.

**Found by** a model tester.

**How it showed.** Among 18 recorders the holders were cut off during a release, the gateway stopped, the network healed and the others were restarted in turn. 17 of 30 released marks re-ran; none did among 16.

**Cause.** Three holders that had not restarted were enough to open a mark. That they had missed a release was known only to the registrars, which keep it in memory.

**Fix.** A holder says whether a gateway has vouched for it within its last heartbeat and 2 s. If none has been, and the mark is over 15 s old, the look-up makes a survey, which reads the tombstones on disk. Silence in that survey refuses nothing. To repeat tombstones to the registrars would have left up to ten minutes after each restart, and missed archived ones.

**Cost.** While no gateway vouches for its holders, each look-up of an older mark asks every recorder, as in a small fleet. That includes a gateway which started with three machines down. A model tester measured 0.85 s for a re-run in place of 0.05 s with one of 20 recorders just paused, and 0.22 s once the others had noticed. Holders of e554561 never ask for it.

**Test.** `WithoutGateways.ALargeFleetTellsOfAReleaseAfterThoseWhoKnewHaveRestarted` and `AnOldReleaseIsToldThoughItsHoldersHaveHeardNoGatewaySince`, seen to fail without the fix.
