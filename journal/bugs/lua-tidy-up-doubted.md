# A script's local that was made global was `inconclusive`
Kind: promise. State: fixed.

**Found by** a model tester, with the case lua-tidy-up-doubted.

**How it showed.** `local names = {...}` lost its `local`, with equal contents. 0.2.0 said "Equivalent".

**Cause.** The comparer paired a leftover local only with another local.

**Fix.** It is paired with the new global of its name, or else with the only one of its sort, and compared in each step.

**Cost.** A difference in such a pair is a doubt, since the pairing is a guess.

**Test.** `test_a_local_that_is_made_global_is_still_compared` in `tests/e2e/patch/test_uncompared_state.py`.
