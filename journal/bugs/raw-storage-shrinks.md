# Raw storage that shrinks with its value was said to lose elements
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** "Differs", with `_M_storage[30]: no such element`, for a patch that removes an unused field of a struct that a `map::node_type` holds.

**Cause.** The node keeps its value in an array of bytes, which gets shorter with the struct. The lost bytes were taken for lost elements.

**Fix.** Bytes that an array loses settle nothing if the patch shrinks a type that fits in it, as is so for the bytes that it keeps.

**Cost.** A patch that cuts a used array of bytes short, and also shrinks such a type, is `inconclusive` unless something else differs.

**Test.** `test_a_shrunken_value_in_a_node_handle_is_no_difference` in `tests/e2e/patch/test_raw_storage.py`, seen to fail without the fix.
