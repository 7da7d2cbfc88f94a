# A check passed over a script's `__index` and `__len` functions
Kind: verdict. State: fixed.

**Found by** a model tester, as a lead of the proofs' cases.

**How it showed.** `hero.hp ~= 0` held, though the script's `__index` function gives 0.

**Cause.** A check reads the world, and cannot run the script. It took the field for `nil`, and counted the table itself for `#`.

**Fix.** Both are errors. The table of globals is excepted, since its function most often only reports a misspelt name.

**Cost.** To ask whether such a table lacks a key, a check must use `pairs`.

**Test.** `test_what_a_scripts_function_would_give_is_not_guessed` in `tests/e2e/checks/test_silent_passes.py`.
