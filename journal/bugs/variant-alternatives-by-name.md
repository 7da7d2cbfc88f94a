# A hand-over took one of a variant's alternatives for another
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** A patch inserted an alternative before two pointers, or before `idle::State` and `chase::State`. It "Differs" at once, with values that no build has.

**Cause.** Alternatives went by their unqualified names, which pointers lack, and namesakes by their order.

**Fix.** They go by their whole names, and a pointer by its target's. If a patch adds or removes one of several that still share a name, the variant is of
another type. An alternative that is gone, in place of one that is new, settles nothing.

**Cost.** A patch that moves an alternative to another namespace starts from step 0, if it changes code.

**Test.** `tests/e2e/patch/test_undeclared_state.py::test_a_variants_alternatives_go_by_their_whole_names`, seen to fail without the fix.
