# A copy in memory replaced one on the disk, and a reboot lost the mark
Kind: loss. State: fixed.

**Found by** a model tester of [the fix](refused-mark-on-full-home.md) that brought it to refused marks.

**How it showed.** A refused hang was synced to the home. The disk filled, the next copy went to `/dev/shm`, and the first was deleted.

**Cause.** Any new copy removed all earlier ones.

**Fix.** One in memory removes only those in memory.

**Cost.** The earlier copy is sent too, with any press that has since been refused.

**Test.** `Unsent.ACopyInMemoryDoesNotReplaceOneOnTheDisk`, seen to fail without the fix.
