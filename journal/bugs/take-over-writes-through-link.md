# A room that took over wrote the live room's file through a link
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** The game made a link to its save by its whole path, and wrote to the link. The recorded room's save was overwritten. Also, a descriptor that was open to read never saw what the game wrote through another.

**Cause.** Only the folders of a path were resolved before it was redirected, and the kernel followed the last link. The reader stayed on the original once the writer had its copy.

**Fix.** A last link is followed first, by the same rules as any path. Readers move to the copy.

**Cost.** A lock that such a reader holds is dropped.

**Test.** The cases `new_link`, `old_link` and `reader` of `tests/e2e/replay/test_take_over_files.py::test_its_copies_are_whole`, seen to fail without the fix.
