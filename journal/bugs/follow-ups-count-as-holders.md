# A look-up took machines with only a mark's follow-ups for witnesses of its release
Kind: access. State: fixed.

**Found by** `tests/e2e/cluster/test_directory.py::test_a_last_holder_that_has_restarted_opens_only_the_steps`, which failed now and then on a busy machine.

**How it showed.** Two holders died just after a press, and the third restarted. The room put the mark's follow-ups on two others. The mark then opened, though the silent machines could have hidden its release.

**Cause.** Among three holders, one has kept every tombstone. Any machine with a hold of the mark counted, but a follow-up may come after the release. A spare copy of the window was suspected first, until the failed runs' disks were read.

**Fix.** Only machines with a window count.

**Cost.** Such a mark is refused until one more machine is back, as it is without the follow-ups.

**Test.** `LostCopies.AreNotMadeUpForByFollowUpsWhenALookUpRulesOutARelease`, seen to fail without the fix.
