# A coroutine that waited in another branch was "Equivalent"
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** A patch changed a condition in a coroutine's own body, which then waited in the other branch.

**Cause.** Where a call waits was compared only if its code was unchanged.

**Fix.** At the last step, `is_same_call` must show that both versions wait at one place. Otherwise that is a doubt.

**Cost.** A harmless patch can be `inconclusive` if the place where a coroutine waits cannot be matched.

**Test.** `test_a_scripts_other_state_is_not_equivalent[branch]` in `tests/e2e/patch/test_uncompared_state.py`, seen to fail without the fix.
