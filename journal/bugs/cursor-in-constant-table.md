# A cursor in a constant table of `char` was compared as a text
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** "No difference" for a patch that skips an instruction of `const char kScript[300]`. Both pointers were at a zero.

**Cause.** Equal texts were equal pointers, before their symbols were looked at.

**Fix.** Two places in one array of `char`, which the patch leaves alone, differ. At first the rests of any two tables were compared, so that one text in two constants differed. A span or a `string_view` of a constant still goes by its elements.

**Cost.** None.

**Test.** `tests/e2e/test_block_ends.py::test_a_cursor_in_a_constant_table_is_not_a_text`, seen to fail without the fix.
