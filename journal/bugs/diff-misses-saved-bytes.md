# `diff` missed bytes of no type
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** It said "No value differs" of what an engine saved after its `Saved` struct, or of a block behind a `void*`.

**Cause.** It walked only typed values.

**Fix.** It lists such bytes, eight to a line. Pointers within them are not followed.

**Cost.** A `diff` of such a world is longer.

**Test.** `test_diff_lists_bytes_of_no_type` and `test_an_engines_saved_bytes_are_listed_and_not_logged_as_new` in `tests/e2e/replay/test_whole_searches.py`.
