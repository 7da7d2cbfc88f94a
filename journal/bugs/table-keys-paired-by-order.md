# A hash table keyed by a union, a variant, an optional or a container was paired by its order
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** "Differs" for a patch that only calls `reserve()` on such a table, which also hid a patch's true first step.

**Cause.** Entries are paired by their keys' fingerprints, which left those kinds out. So all keys had one print, and were paired as they came.

**Fix.** A hash table's keys get a print that takes them in, four levels deep. A union counts by its words, but for those that may be addresses.
Two trees keep the short print, since their order already pairs them, and so do the other users of prints.
Open: keys that differ only in a union which the patch changes, or in a union's pointer, are still paired by order. Nothing says which member is in use, so no print of them is the same in both builds.
So are `optional` pointers to equal values, which a second model tester found: only a key that is itself a pointer is told apart by its target's identity. That was not tried.

**Cost.** Such keys are read once more in a step in which two tables' orders differ.

**Test.** `tests/e2e/patch/test_table_keys.py`, whose five kinds of key were seen to fail without the fix. Its tests of unions of pointers and of optional pointers are expected to fail.

**Closed** by [verdicts from exact evidence](../verdicts-by-graft.md). Keys that nothing tells apart now leave a difference unexplained.
