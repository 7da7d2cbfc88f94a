# A pointer just past an array was followed as an element
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** "Differs" in step 0 for a patch that removes an unused field, if the world keeps `end = ring + 5`, or an iterator of a `deque`.

**Cause.** An end was known only at the end of a heap block. After a member, the next members were read as an element, and a hand-over moved the pointer with those.
An iterator was compared as a struct, three of whose four members say only how the deque is cut into blocks.

**Fix.** Two pointers that are just past one array are equal, and a hand-over keeps such a pointer with its array. A deque's iterator is compared by its element alone.

**Cost.** If the patch resizes a deque's elements, an iterator that differs is `inconclusive`, since an end may then lie in another block. It was always "Differs".

**Test.** `test_an_end_is_not_followed` and `test_a_hand_over_keeps_an_end_with_its_array` in `tests/e2e/patch/test_block_ends.py`, seen to fail without the fix in the cases of a member and of a deque that is resized.
