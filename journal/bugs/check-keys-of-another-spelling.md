# A check's table misses an enum by its number, and a char by its letter
Kind: verdict. State: open.

**Found by** a model tester.

**How it showed.** `({[0] = true})[w.anim]` and `({a = true})[w.grade]` are `nil`, so a check passes. In the other direction, two sound checks are errors:
one that sets `_ENV`, and `x == true or x == 1`.

**Cause.** An enum reads as its name and a `char` as a number. `==` refuses the other spelling, but a look-up does not know which table it is for.
That refusal sees one comparison at a time, and is compiled as a use of globals.

**Fix.** Not tried, for lack of time. Each `t[k]` would have to be compiled as a call that is given both.

**Cost.** None.

**Test.** `tests/e2e/test_check_meanings.py::test_an_enum_or_a_char_is_not_missed_as_a_key` and `test_plain_lua_is_no_error`, expected to fail.
