# A reshaped struct differs if its bytes are kept in a string or in wider numbers
Kind: verdict. State: open.

**Found by** a model tester.

**How it showed.** "Differs" for a patch that only removes or reorders fields of a struct that the game copies with `memcpy` into a `std::string` or a `uint64_t[]`.

**Cause.** Those are compared as the text and the numbers that they are declared to be, and do differ. Only bytes, such as a `vector<char>`, are suspected of holding a changed type.

**Fix.** None. Neither the world nor the debug information tells such an array from true numbers that the patch changes. To suspect all of them would make right
answers `inconclusive` for any patch that also changes a small struct. That was reasoned, and not built.

**Cost.** None.

**Test.** `test_a_struct_that_is_copied_into_another_type_is_no_difference` in `tests/e2e/test_raw_storage.py`, expected to fail.
