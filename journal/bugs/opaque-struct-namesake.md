# An opaque struct was read as its namesake in another file
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** Two C files each had a private `struct state`. `inspect` showed the wrong fields, and a change to what is padding in the other got "No difference".

**Cause.** A declaration was completed by the first definition of its name.

**Fix.** If the definitions differ in size or members, the functions that the declaring file calls with such a pointer say which is meant.
If none does, it has no known type, as one of a library without debug information has none.

**Cost.** In that case the struct is compared as bytes, so a difference in it is mostly `inconclusive`, and `inspect` and checks do not see its fields. Renaming one of the structs ends that.

**Test.** `tests/e2e/patch/test_lookalikes.py::test_an_opaque_struct_is_not_read_as_its_namesake`, seen to fail without the fix.
