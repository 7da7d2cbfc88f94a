# A recorder whose volume was unmounted for a moment wrote intact objects off, and then deleted them
Kind: loss. State: fixed.

**Found by** a model tester of the core.

**How it showed.** The volumes of a mark's three holders were detached for 0.2 s during a re-run, and mounted again unharmed. The mark was `lost`, and its files were deleted. One recorder alone kept files that it no longer counted, and passed its budget.

**Cause.** A missing file is damage if the disk works just before and after, and the probe that shows this made its file in the bare mount point. Only the regular probe asked whether the folder was still the recorder's. New segments could go to the mount point too.

**Fix.** Everything that the store does by a path goes through `DataDisk`, which fails unless that path still leads to the folder whose identity file this process has locked. To hold the folder open was rejected: the recorder would go on saving to a volume that its operator had taken away.

**Cost.** One or two more opens for each file that is made or removed.

**Test.** `DiskFaults.AVolumeThatIsUnmountedForAWhileCostsNothingAndTakesNothing`, seen to fail without the fix.
