# A world that grew past about 2.4 GiB could not be re-run, and a grown one cost screenshots
Kind: re-run. State: fixed.

**Found by** three model testers.

**How it showed.** F8 said saved, and the re-run said "could not map the world", or that the build was not deterministic. A world that grew to 40 MB lost a fifth of its screenshots on an idle cluster.

**Cause.** The sandbox's address limit and the uplink's checkpoint buffer were reckoned from the world's size at step 0.

**Fix.** The sandbox always has room for the largest world, since a patch may grow one too. That cures stored marks. The buffer follows the newest checkpoint. The uplink's other uses of the first size pace the first base, which has that size, so they stay.

**Cost.** A runaway build may reserve 18 GiB of addresses in a re-run, where a small game had 6.

**Test.** `tests/e2e/replay/test_growth.py::test_a_world_that_has_grown_to_gigabytes_reruns` and `Streaming.CheckpointsOfAWorldThatHasGrownTakeNoScreenshotsBuffer`, both seen to fail without the fix.
