# A copy in memory replaced one on the disk, and a reboot lost the mark
Kind: loss. State: fixed.

**Found by** a model tester of [the fix](refused-mark-on-full-home.md) that brought it to refused marks.

**How it showed.** A refused hang was synced to the home. The disk filled, the next copy went to `/dev/shm`, and the first was deleted.

**Cause.** Any new copy removed all earlier ones.

**Fix.** One in memory removes only those in memory. Another model tester showed that only the newer of the two was then left to the sender when a refused hang's steps left the spool. Now both are.

**Cost.** The earlier copy is sent too, with any press that has since been refused.

**Test.** `Unsent.ACopyInMemoryDoesNotReplaceOneOnTheDisk` and `NorDoesALaterOneThatLacksTheSteps`, each seen to fail without the fix.
