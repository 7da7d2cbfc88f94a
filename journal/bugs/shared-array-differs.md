# Moved fields in a `make_shared<T[]>` array were a difference
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** "Differs" at step 0, in an element past the end.

**Cause.** The counts follow the elements in one block, and were read as elements.

**Fix.** If such a block holds a changed type, a difference in it is unsettled.

**Cost.** Such a patch is inconclusive.

**Test.**
`tests/e2e/patch/test_guessed_types.py::test_moving_fields_in_memory_of_a_guessed_type_is_no_difference[shared]`. The
tester's script was seen to fail without the fix.
