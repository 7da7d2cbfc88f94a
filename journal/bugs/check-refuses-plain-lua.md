# Two sound checks are errors
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** A check that sets `_ENV` was an error, and so is `x == true or x == 1`.

**Cause.** A check was compiled to use globals for `==` and `[]`. The refusal of `1 == true` sees one comparison at a time.

**Fix.** Those globals are bound to locals before the check's first line. The other is left: by the time of `x == true`, nothing says whether a comparison with 1 follows,
and answering "false" there lets `w.is_on == 1` pass a check in silence. `rawequal(x, true)` avoids it.

**Cost.** A check has four fewer of Lua's 200 locals at its top level.

**Ended by** a decision, in [typed values](../typed-values-in-checks.md): a number never compares with a boolean, whatever the check has read, and the error names `rawequal`.

**Test.** `tests/e2e/checks/test_check_meanings.py::test_plain_lua_is_no_error`.
