# A tag in a typed pointer to zeros was not seen
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** "No difference" for a patch that sets the low bit of a `Node*` whose target is zeros, if that is the only pointer to it, or it leads into an arena.

**Cause.** Pointers are compared by what they lead to, and zeros that are read one byte further on are still zeros.

**Fix.** Two typed pointers that lead to one place but for the bits below their target's alignment differ, if that place starts a block. Within an arena they are `inconclusive`, since its values may not be aligned.

**Cost.** A harmless patch is `inconclusive` if it moves an unaligned value in an arena by less than its alignment. A tag on zeros is still not seen if the two builds also put them at different places in an arena.
That has no fix: a patch that only moves the untagged value by one more byte, as a bump allocator may, leaves the same word and the same zeros.

**Test.** `tests/e2e/patch/test_tagged_pointers.py`, seen to fail without the fix. Its last test is expected to fail.

**Closed** by [verdicts from exact evidence](../verdicts-by-graft.md). Another place in an arena is now unexplained.
