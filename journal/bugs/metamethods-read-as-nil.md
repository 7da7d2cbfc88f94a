# A check passed over a script's `__index` and `__len` functions
Kind: verdict. State: fixed.

**Found by** a model tester, as a lead of the proofs' cases.

**How it showed.** `hero.hp ~= 0` held, though the script's `__index` function gives 0.

**Cause.** A check reads the world, and cannot run the script. It took the field for `nil`, and counted the table itself for `#`.

**Fix.** `#` is an error, and so is such a field if the check compares it with a value and never asks whether it is there. The first try refused every read, and so `not enemy.dead` for
a class whose function only finds methods. The table of globals is excepted, since its function most often only reports a misspelt name.

**Cost.** A test of such a field's presence or truth still sees only the table itself.

**Test.** `test_what_a_scripts_function_would_give_is_not_guessed` in `tests/e2e/checks/test_silent_passes.py`.
