# A recipe that never worked keeps its session listed
State: open.

**Seen:** in 6 of 200 seeds of `tickrec-simulate --young`, steps "are listed, but cannot be restored". Reading them gives an error that names the recipe.

**Cause:** in the three seeds that were traced, the game did not make the same world twice, so the room sent its base. That was later evicted from full disks, as any unmarked history is.
But one recorder still had the recipe and the log. In one seed the room had left it before any trial, and in another its trial never ended. In the third it had dropped the recipe, and had it again later.

**Why it is not fixed:** a recorder does not store whether a recipe ever worked. If it dropped one whenever a reader's try failed, a faulty worker would destroy good history, which `FirstBase.IsNeverListedFromAWorkersWrongBytes` forbids.
The fix is to store the outcome of the room's trial with the recipe, and to drop only one that never passed.

**Test:** expected to fail: `FirstBase.DISABLED_ARecipeThatNeverWorkedIsGivenUpOnceAReaderHasTriedIt`.
