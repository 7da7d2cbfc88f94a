# Memory was handed over in its old shape
Kind: verdict. State: fixed.

**Found by** a model tester, who held `rerun --build` to plain builds of the same source.

**How it showed.** A wrong step, made-up values or a false crash. It took a widened array of bytes, structs in a
`vector<std::byte>` or a ring, an array behind its header, a header that ends in `items[1]`, entities behind a pointer
to their common start, or an `OWN_MEMORY` engine that saves in another way.

**Cause.** The hand-over guessed what such memory holds, and most guesses were never tested. From step 0 the comparison
made the same guesses, and gave them as certain.

**Fix.** A pointer to bytes that the patch widens is typed, and converted. The hand-over lists each other guess by its
place. If the patch then departs, both builds play from step 0, and must depart in the same step. If that is out of
reach, or they part before the window, a new room is handed over. That vouches only for the places that it has in use
too, and never for a changed `save`. In the comparison, a difference in an array that may be something else is
unsettled, and so is one in bytes that other code has saved. Refusing every guess was not tried: any map of bytes would
then cost each patch of a struct its verdict on a late mark.

**Cost.** Such a patch plays the session once more from step 0. On a late mark it is inconclusive if a new room's first
half minute does not use that memory, or if the machine code of `save` changes. With such a `save`, a difference in
untyped saved bytes is inconclusive, though the compiler may only have inlined differently. Comparing the data and the
library functions that it uses too doubted 7 of 10 trial engines whose `save` was not edited. Without those it is 1 of
10.

**Test.** `tests/e2e/patch/test_guessed_types.py::test_moving_fields_in_memory_of_a_guessed_type_is_no_difference`,
`test_a_rehearsal_does_not_vouch_for_memory_that_a_new_room_has_not_used`, `test_an_array_of_bytes_is_widened` and
`test_a_patch_that_saves_in_another_order_is_not_said_to_differ`, seen to fail without the fix.
