# Swapped lambdas of one size were taken for each other
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** A patch only swapped two lambdas in the source. After the hand-over the world called the other one, for a false "Differs".

**Cause.** Their code was compared as raw bytes, which any distance to a global changes, so neither looked like the other.

**Fix.** It is compared by what it names. That alone did not help: the comparison of code missed an operand in a function's first instruction. And without inlining the
world points to a stub, so a swap of the bodies counts for all of a lambda's symbols. [Another fix](second-vtable-pointer.md) covers the same swap of virtual functions.

**Cost.** None measured.

**Test.** `tests/e2e/patch/test_lookalikes.py::test_swapped_lambdas_of_one_size_are_not_taken_for_each_other`, seen to fail without the fix.
