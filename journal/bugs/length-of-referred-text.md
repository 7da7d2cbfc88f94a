# `#` of a reference to a text was 1
Kind: verdict. State: fixed.

**Found by** a model tester, on e554561 too.

**How it showed.** `expect(#w.name > 0)` passed on an empty string, if `name` was a reference, a pointer or a `reference_wrapper`.

**Cause.** A pointer was a list of one, or of the vector that its target starts.

**Fix.** A reference, and a pointer with room for one text, give the text's length. A pointer that holds an array of texts gives their count.
Any other pointer into such an array could mean either, and is an error that says to write `#p[0]`.
So is a `char (*)[16]` to a block of its own with room for one row. At first that gave the text's length, and the count once it had more rows: a model tester found it.

**Cost.** `#` of a plain pointer to the first string of a vector is now an error.

**Test.** `tests/e2e/checks/test_check_meanings.py::test_a_pointer_to_a_text_has_its_length` and `test_a_pointer_into_a_list_of_texts_has_neither`,
seen to fail without the fix.
