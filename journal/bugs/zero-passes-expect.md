# A check took 0 for true
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** `expect(ent.takedamage)` passed for `qfalse`, a 0 or a cleared bit.

**Cause.** Lua takes every number for true.

**Fix.** A 0 that is tested is an error, which names `~= 0` and `~= nil`.

**Cost.** A check that meant "is it there" of a number that can be 0 must now say `~= nil`.

**Test.** `tests/e2e/checks/test_silent_passes.py`.
