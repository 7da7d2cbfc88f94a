# Two sound checks are errors
Kind: promise. State: open.

**Found by** a model tester.

**How it showed.** A check that sets `_ENV` is an error, and so is `x == true or x == 1`.

**Cause.** A check is compiled to use globals for `==` and `[]`. The refusal of `1 == true` sees one comparison at a time.

**Fix.** None yet.

**Cost.** None.

**Test.** `tests/e2e/test_check_meanings.py::test_plain_lua_is_no_error`, expected to fail.
