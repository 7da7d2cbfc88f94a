# Plays that stood still were not replaced under `--jobs`
Kind: hang. State: fixed.

**Found by** a model tester, before any release had it.

**How it showed.** `rerun --workers --jobs 2` had both of its plays stopped, on workers that still answered. It was still waiting after 40 s, with idle workers at hand. Without `--jobs` it took 3.5 s.

**Cause.** The stopped plays counted against the limit, so the plan had no core for a replacement.

**Fix.** A play that has neither had nor wanted a core for 2 s does not count. The same re-run now took 8.6 s, on a busy machine.

**Test.** `Dealing.PlaysThatStandStillLeaveRoomForOthers`.
