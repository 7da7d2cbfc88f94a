# A pointer to the member after an array was taken for that array's end
Kind: verdict. State: fixed.

**Found by** a model tester, as a regression from [the fix for end pointers](end-pointer-followed.md).

**How it showed.** A patch that only swaps `char name[16]` and `char title[16]` was proved, since a pointer to `title` was handed over as `name + 16`. And `&boss`, just after `grunts[4]`, was equal to the patch's `&pet`.
The same commit took `new Cell[8]` for one header if `Cell` ends in `uint8_t flags[1]`, so a swap of its fields was `inconclusive`.

**Cause.** The hand-over looked for a value of the pointer's type there, which raw memory and variants do not show. The comparison did not look at all.

**Fix.** A pointer is an end only if nothing that it could mean starts there. A pointer to bytes could mean any member, so the hand-over is refused if the two readings part.
Only an unchanged struct that ends in `char[1]` is a header for sure. Any other is an array whose padding is compared.
So a swap of a true header's fields is `inconclusive`. Its block has the bytes that an array of such structs would have, and each reading gave a wrong answer for the other.

**Cost.** An end that is also the start of such a value goes with that value, as it did before. A `char*` to a member after an array of `char` can be `inconclusive` on a late mark.

**Test.** The four tests from `test_a_pointer_to_the_next_member_is_not_taken_for_an_end` on, in `tests/e2e/patch/test_block_ends.py`, seen to fail without the fixes. The last is of [a cursor](cursor-in-constant-table.md). `test_the_fields_of_a_header_that_ends_in_one_byte_may_change_places` is expected to fail.

**Closed** by [verdicts from exact evidence](../verdicts-by-graft.md). No verdict rests on a converted world now: such a patch plays from step 0.
