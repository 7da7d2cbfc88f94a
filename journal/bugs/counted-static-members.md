# Static members of a counted class template are paired by their number
Kind: verdict. State: partly fixed.

**Found by** a model tester, on e554561 too.

**How it showed.** A false "Differs" for a patch that swaps two uses of a macro with `Tally<__COUNTER__>::total`. So it was for a function's static too, if that function was not inlined.

**Cause.** Only a function's statics were [taken for a guess](namesake-statics-and-unions.md) when a number tells them apart, and only if the function that names them had changed.

**Fix.** Machine code does not tell `Tally<__COUNTER__>` from a plain `Pool<64>`, but gcc keeps the macros' texts. If one gives a template `__COUNTER__` or `__LINE__`, numbered static members are guesses too,
and a numbered function counts as changed if its caller is. Any other game is judged as before. It is open for Clang, which keeps no macros, and for a count that reaches the template through a second macro.

**Cost.** In a game with such a macro, a late patch to code that uses any numbered static needs `--from 0`, unless a new room's first minute writes that static.

**Test.** `test_counted_static_members_that_change_places_are_no_difference` and the test after it, in `tests/e2e/test_counterparts.py`, seen to fail without the fix. Clang's case is expected to fail. The next two guard the other side.
