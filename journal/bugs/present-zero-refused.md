# A check refused a 0 that the game takes for true
Kind: promise. State: fixed.

**Found by** a model tester, with the case present-zero-refused.

**How it showed.** `if w.carrier` was an error for an `optional` that held 0. So were a script's 0, the first name of an `enum class`, and `expect(at and ...)` for the check's own index 0. 0.2.0 answered all of them rightly.

**Cause.** The fix of [zero-passes-expect](zero-passes-expect.md) refused every 0, since a Lua number does not say where it came from.

**Fix.** `origins.cpp` works out from the source which fields a condition's value can come from. Each read notes the fields that have given a 0 which C takes for false. A 0 is refused only if
the two meet. An enum carries that fact itself. The eleven conditions that had been rewritten as `~= nil` are as in 0.2.0 again.

**What failed.** Two designs were dropped on paper. A tagged zero, such as -0.0 or a userdata, prints otherwise or fails in `math`. A note of only the last read misses `local on = w.alive`.

**Cost.** Fields and variables are known by name. A 0 that comes through a parameter, a call or an index is still refused once the check has kept any 0 of C's.

**Test.** `tests/e2e/checks/test_silent_passes.py`.
