# A check's table missed an enum by its number, and a char by its letter
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** `({[0] = true})[w.anim]` and `({a = true})[w.grade]` were `nil`, so a check passed. So were an enum's second name, a `bool` against 0 or 1,
and `seen[1]` after `seen[w.anim] = true`.

**Cause.** An enum reads as its name and a `char` as a number. `==` refuses the other spelling, but nothing saw both a table and its key.

**Fix.** Every table that a check makes gets a metatable, by an operator that is compiled in before its `{`. A miss is an error if the table has
another spelling of a value that the check has read. A `uint8_t` or a `bool` is let through if the table has other numbers as keys, and so is any key of a set that also lists its members.
`getmetatable` hides it. At first that gave `false`, which a model tester found to fail a check that compared it with `nil`.
Giving the other entry was rejected, since a write would then go to a second key. Compiling `t[k]` as a call would need a parser of Lua.

**Cost.** A table that keeps ids and an enum's names apart as keys needs `rawget`. Each table that is made, and each miss, costs a call.
A write is not checked, so it can still add a second spelling beside the first.

**Test.** `tests/e2e/checks/test_check_meanings.py::test_an_enum_or_a_char_is_not_missed_as_a_key`, seen to fail without the fix. The two tests after it guard what worked.
