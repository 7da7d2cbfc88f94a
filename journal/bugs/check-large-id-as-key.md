# Checks passed on broken worlds when an id was 2^63 or more
Kind: verdict. State: fixed.

**Found by** three model testers, with random 64-bit ids.

**How it showed.** `seen[id]` never matched, `id ~= 0xffffffffffffffff` was always true, half a fix was proved, and `%d` was an
error.

**Cause.** Such a number was a new object at each read. Lua keys tables by identity, and asks no `__eq` between an object and a
number.

**Fix.** Each number has one object. A numeral of 2^63 or more is rewritten to that object before the check is compiled.
`string.format`, `pack` and `unpack`, and the game's own tables, take and give them. Going back to negative integers would have
made `<` and `%d` silently wrong instead.

**Cost.** The source of a check is rewritten. That [needed more](check-numerals-do-not-wrap.md).

**Test.** `tests/e2e/checks/test_check_values.py::test_a_large_id_is_a_key_and_equals_its_numeral` and
`test_a_large_id_is_printed_and_packed_as_any_other`, seen to fail without the fix.
