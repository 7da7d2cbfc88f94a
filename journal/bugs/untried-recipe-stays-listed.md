# A recipe that never worked kept its session listed

**Seen:** in 6 of 200 seeds of `tickrec-simulate --young`, steps "are listed, but cannot be restored". Reading them gave an error that named the recipe.

**Cause:** in the three seeds that were traced, the game did not make the same world twice, so the room sent its base. That was later evicted from full disks, as any unmarked history is.
But one recorder still had the recipe and the log. In one seed the room had left it before any trial, and in another its trial never ended. In the third it had dropped the recipe, and had it again later.
A recorder did not store whether a recipe had ever worked, so it listed every one.

**Options:**
- Drop a recipe whenever a reader's try fails. A faulty worker would then destroy good history, which `FirstBase.IsNeverListedFromAWorkersWrongBytes` forbids.
- Only leave untried recipes unlisted. But where rooms live long no recipe is tried, so a lost machine would hide its young rooms for good.

**Fix:** the session's entry has a flag, which a trial, a made base, the room or a repair sets. Steps that rest on a recipe without it are not listed.
A recorder tries such a recipe itself once its room has been silent for 10 s, and drops it if it fails. A recipe with the flag is never dropped for a failure.

**Cost:** a young room whose machine was lost is listed 10 to 15 s later. It can be read by its id meanwhile.

**Tests:** `FirstBase.StepsAreListedOnlyOnceTheirRecipeHasWorked`, `FirstBase.ARecipeThatNeverWorkedIsGivenUpOnceAReaderHasTriedIt` and `FirstBase.EveryRecorderIsToldThatTheRecipeHasWorked`.
The second was an expected failure. It demanded an error from the first read, which now already gives a listing without the recipe.
