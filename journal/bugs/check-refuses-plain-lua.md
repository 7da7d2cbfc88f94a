# Two sound checks are errors
Kind: promise. State: partly fixed.

**Found by** a model tester.

**How it showed.** A check that sets `_ENV` was an error, and so is `x == true or x == 1`.

**Cause.** A check was compiled to use globals for `==` and `[]`. The refusal of `1 == true` sees one comparison at a time.

**Fix.** Those globals are bound to locals before the check's first line. The other is left: by the time of `x == true`, nothing says whether a comparison with 1 follows,
and answering "false" there lets `w.is_on == 1` pass a check in silence. `rawequal(x, true)` avoids it.

**Cost.** A check has four fewer of Lua's 200 locals at its top level.

**Test.** `tests/e2e/checks/test_check_meanings.py::test_plain_lua_is_no_error`. Its first case was seen to fail without the fix, and its last is expected to fail.
