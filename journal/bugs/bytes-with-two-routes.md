# A changed struct's array of bytes was not compared if two routes led to it
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** "No difference" for a patch that widens `Chunk::visits` and writes another tile to `Chunk::tiles`, if a `span` or a pointer into a variant leads to that chunk too.

**Cause.** Bytes are skipped where a typed value lies in them, as in a pool. The second route's chunk counted as such a value, since nothing was looked up in a changed type.

**Fix.** A value that has all of the storage in it does not lie in that storage, whichever route led to it.
The first version took a whole block for such storage too, so a pointer into a struct's own text made a reorder of that struct `inconclusive`. A second model tester found that, and blocks are now left as they were.

**Cost.** None measured. The 90 everyday patches have 88 right answers and 2 refusals, before and after.

**Test.** `test_the_bytes_of_a_changed_struct_are_compared_though_two_routes_lead_there` in `tests/e2e/patch/test_sharing.py`, seen to fail without the fix. `test_a_pointer_into_a_structs_own_text_leaves_its_reorder_harmless` was seen to fail on the first version.
