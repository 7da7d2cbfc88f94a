# One lost page in a checkpoint that followed a saved mark made the mark unusable
Kind: loss. State: fixed.

**Found by** a model tester who was asked to break an earlier fix.

**How it showed.** After a power cut, `rerun`, `inspect` and `export` of a folder recording all said that it was damaged, though every byte that was synced for the mark was whole.

**Cause.** The objects of a recording are checked only when they are used, and damage found then ended the command.

**Fix.** A damaged object counts as missing, so a re-run falls back on the checkpoint before, as it does in a cluster. An export leaves out a shortcut that it cannot get, and warns.

**Cost.** None.

**Test.** `OpeningTest.AFileOpensAndExportsThoughItsShortcutHasAHole`. The tester's own script fails without the fix.
