# A cursor in a constant table of `char` was compared as a text
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** "No difference" for a patch that skips an instruction of `const char kScript[300]`. Both pointers were at a zero.

**Cause.** Equal texts were equal pointers, before their symbols were looked at.

**Fix.** Two places in one array of `char`, which the patch leaves alone, differ. At first the rests of any two tables were compared, so that one text in two constants differed. Then none were, and a model tester got "No difference" for another row of `{{0, 0, 1, 1}, {0, 0, 9, 9}}`. Now the rests of the two rows are, without their last zeros, unless one row is a plain text. That holds if the patch's build has dropped the first table too, which a second tester found missed. A span or a `string_view` of a constant still goes by its elements.

**Cost.** A pointer that moves to the same text in another pack of texts differs, if other texts follow there, and is `inconclusive` if the first pack is gone: `test_one_text_in_a_renamed_pack_is_no_difference` is expected to fail.

**Test.** `tests/e2e/patch/test_block_ends.py::test_a_cursor_in_a_constant_table_is_not_a_text` and `test_another_row_of_characters_differs_though_it_starts_alike`, seen to fail without the fix.
