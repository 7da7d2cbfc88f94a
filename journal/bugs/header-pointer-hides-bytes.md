# A pointer to a header hid the fields in its padding
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** "No difference" for a changed `bool` of a struct in a union or an arena, if the world also had a pointer to it as a common header, to
which that byte is padding. So it was on the heap.

**Cause.** A value that a pointer leads to is compared by its fields, and the storage around it left all of that value's bytes out.

**Fix.** The check for a subclass in its base's padding now serves any struct that has all of the header's fields in their places, one of them by
name, in storage as on the heap. A difference there is `inconclusive`. Comparing all padding in storage was left out, since copies leave stale bytes there.

**Cost.** A harmless patch can be inconclusive if it leaves other stale bytes in such padding. A struct that has only some of the header's fields is not tried.

**Test.** `tests/e2e/patch/test_undeclared_state.py::test_a_pointer_to_a_header_does_not_hide_what_is_in_its_padding`, seen to fail without the fix.
