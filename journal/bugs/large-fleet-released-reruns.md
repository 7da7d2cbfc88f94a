# A released mark re-runs in a large fleet after restarts
Kind: access. State: open.

**Found by** a model tester.

**How it showed.** Among 18 recorders the holders were cut off during a release, the gateway stopped, the network healed and the others were restarted in turn. 17 of 30 released marks re-ran; none did among 16.

**Cause.** By the tester's reading, the registry keeps doubts only in memory, and `keep_repeating` repeats only `HAS`. `find` takes the first registrar with three holders, and `is_vouched_for` then skips the survey.

**Fix.** None was tried, for lack of time. Recorders could repeat their tombstones to the registrars, as they do their holds.

**Cost.** None.

**Test.** `WithoutGateways.DISABLED_ALargeFleetTellsOfAReleaseAfterThoseWhoKnewHaveRestarted`, expected to fail.
