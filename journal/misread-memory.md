# Two wrong verdicts from misread memory

## An engine that loads otherwise

A patch to an `OWN_MEMORY` engine swapped two fields in both `save` and `load`. It was grafted, misread the recorded bytes, and "differed" in step 601. The truth was step 800.
No type had changed, and step 0 had no unit to save. Only the last option was built.

| Option | Outcome |
|---|---|
| Load and save again, and compare | The two swaps cancel |
| Refuse if `load` calls changed code | Misses a virtual `serialize` |
| Also follow tables of functions | Refuses every patch to a virtual `think` |
| **Have the recorded build load the world, with traps in place of what the patch changes** | Chosen. It costs one more load, and sees what really runs |

Such a patch then plays from step 0. There a virtual `serialize` still gave a false step, since the comparer did not see that `save` had changed. It now doubts untyped saved bytes after this obstacle too.
The price: a patch to any helper that `load` runs loses its graft, and needs a message, a check or a described struct to differ for certain.

## An arena taken for an array

A harmless patch to OpenArena "differed" in step 0, at `mainzone[1774].rover.size`. `mainzone` is one header at the start of an arena, and its block was taken for an array of them.
The comparer knew that this block held other types, and doubted its values. But it trusted the pointers among them, and so read halves of moved addresses as integers.
Now all that is first reached through such an array is doubted. That patch is `inconclusive`, after 90 s of processor time.
