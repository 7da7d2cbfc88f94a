# A check misread inherited keys and rare numbers
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** An integer key that a Lua table inherits was `nil`. A zero `__int128` or `long double` was not 0, and a `_Float16` of 1.5 was 15872.

**Cause.** Only names followed `__index`. Those numbers were read as bytes, or as an integer of their bits.

**Fix.** Every sort of key goes through one look-up. The type of such a number says what it is, for checks and `inspect`. It is still
compared and handed over by its bytes.

**Cost.** A `long double` is shown and checked as the nearest double.

**Test.** `tests/e2e/checks/test_check_meanings.py::test_rare_numbers_read_as_what_they_are` and `test_a_scripts_table_inherits_every_sort_of_key`,
seen to fail without the fix.
