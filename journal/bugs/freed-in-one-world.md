# An object that only the patch freed was passed over, once the heaps had parted
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** "No difference" for a patch that adds `delete shield` and keeps the pointer, if it also has an earlier temporary. With no temporary it was `inconclusive`.

**Cause.** A plain pointer to a block that only one world has was excused whenever its two addresses differed, since it may be stale in both, and one world may have used the block again.

**Fix.** The comparison remembers the objects that plain pointers alone have held in both worlds, until both free them. One of those that only one world frees is `inconclusive`, as it is when the heaps are alike.

**Cost.** One entry in a hash table for each such object. A pointer that is kept after both free its object is `inconclusive` if, within that step, just one world uses the block again.
A second model tester saw that in 2 of about 190 fuzzed runs, one of them as a false "Differs" whose cause is not known. The fix stays, since a false pass of a use after free is worse. Telling the two apart needs a record of each step's frees.

**Test.** `test_an_object_that_only_the_patch_frees_is_not_passed` in `tests/e2e/patch/test_sharing.py`, seen to fail without the fix. `test_a_block_that_both_free_and_one_uses_again_at_once_is_no_difference` shows the cost, and is expected to fail.
