# A check took 0 for true
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** `expect(ent.takedamage)` passed for `qfalse`, a 0 or a cleared bit.

**Cause.** Lua takes every number for true.

**Fix.** A 0 that is tested is an error, which names `~= 0` and `~= nil`.
`lua_conditions.cpp` puts that test round each operand of `if`, `while`, `until`, `not` and `and` too.

The first try refused every 0 there. Ten checks in `bench/` rightly say `if value then` or `if was and gold < was`, and would have broken.
So a variable that the check calculates with follows Lua's rule. That [still refused too much](present-zero-refused.md).

**Cost.** A check that meant "is it there" of a plain number of C's that can be 0 must now say `~= nil`.

**Test.** `tests/e2e/checks/test_silent_passes.py`.
