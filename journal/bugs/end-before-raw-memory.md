# An array's end was taken for the raw memory that follows it
Kind: verdict. State: fixed.

**Found by** a model tester, on e554561 too.

**How it showed.** With `Shot ring[4]; char name[16]; Shot* end = ring + 4;`, a patch that only moves `name` differed, and on a late mark was proved.

**Cause.** Any text, bytes or variant [might hold](next-member-taken-for-an-end.md) a `Shot`, so the pointer went with those.

**Fix.** A union or a variant says what it can hold: the pointer goes with one that declares its type, and is an end before one that has only numbers and pointers.
For other raw memory both readings stand, and so they do in a hand-over for a variant that declares the type but holds another. If the patch parts them, the hand-over is refused and the comparison is `inconclusive`.

It is open where a value of the pointer's own type follows the array, by itself or in a variant, or a union that declares it does, or bytes follow bytes. The pointer is then the same word whichever the game means. To refuse those was built for unions and variants, and took the right answer from
a tester's games that point to such a member, which is the commoner thing. To take a pointer for a base of what a variant declares was built and undone, since a true end before such a variant then differed.

**Cost.** A patch that parts an array from the raw memory after it is `inconclusive`, if the world points to that place with the array's type.

**Test.** The two tests from `test_an_end_before_raw_memory_is_not_taken_for_that` on, in `tests/e2e/patch/test_block_ends.py`. Six of their eight cases were seen to fail without the fix. The next is expected to fail, and the one after it guards the other side. Expected to fail too is `test_a_pointer_to_a_base_in_a_variant_is_not_an_end`.

**Closed** by [verdicts from exact evidence](../verdicts-by-graft.md). No verdict rests on a converted world now: such a patch plays from step 0.
