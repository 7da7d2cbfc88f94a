# `diff` missed a script's locals
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** A top-level `local score` went from 0 to 55, and `diff` said "No value differs".

**Cause.** It compared only values that have a path.

**Fix.** It also follows upvalues, coroutines' locals, metatables and the registry.

**Cost.** `diff` visits more of a script. That was not timed.

**Test.** `test_a_scripts_locals_are_compared` in `tests/e2e/replay/test_diff.py`.
