# Equal texts differed by their capacity, or by what follows their end
Kind: verdict. State: fixed.

**Found by** a model tester, who held `rerun --build` to plain builds of the same source.

**How it showed.** "Differs" for equal `std::wstring`s, and for equal texts in a block from `malloc`.

**Cause.** Only strings of bytes were known as strings, and only an array had its tail doubted.

**Fix.** Wide strings and their views are compared by their characters, and shown as UTF-8. The tail of a block of up to
a page that a `char*` starts is unsettled, as an array's is.

**Cost.** None.

**Test.** `tests/e2e/patch/test_false_differences.py::test_a_wide_string_goes_by_its_text` and
`test_what_follows_a_text_in_its_block_settles_nothing`, seen to fail without the fix.
