# Checks lost hashes that wrap round, signed ids, and what pointers used to do
Kind: verdict. State: fixed.

**Found by** a model tester, who tried to break the fix of [large ids](check-large-id-as-key.md) and of
[pointers](check-misreads-text-and-pointers.md), which caused it.

**How it showed.** A product with a large numeral became a float, a signed id never equalled its numeral, a set `bool*` was false,
and `rows[y][x]` was an error.

**Cause.** Both fixes changed what a value is, because Lua asks nobody whether an object equals a number.

**Fix.** `==` itself is now asked (`src/rerun/checks/lua_equality.hpp`): it is compiled as two uses of `<`, which Lua does ask
about. So a pointer is an object again, and equals its target, and a large number equals an integer of its bits. `+` and `*` wrap
round.

**Cost.** Two calls for each `==`.

**Test.** `tests/e2e/checks/test_check_values.py::test_a_large_number_equals_its_bits_and_wraps_round` and
`test_a_text_ends_at_its_zero_and_a_pointer_is_what_it_points_to`, seen to fail without the fix.
