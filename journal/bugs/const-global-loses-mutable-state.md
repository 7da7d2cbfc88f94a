# A hand-over reset a const global that play had written
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** The very build that was recorded "Differs", and is "Proved" for a late crash, if a const global has a constructor and a `mutable` member, or is a `std::function` with mutable captures.

**Cause.** A const global that differed from what the patch's constructors make was taken for one that the patch edits. Debug information does not say what is mutable.

**Fix.** Before a hand-over, the original's own constructors run in a process of their own. A const global whose value differs from theirs has been written, by whatever means, and is carried over as a variable is. The test of set-up keeps the same globals, so a patch that edits one starts from step 0. Comparing with a new room would have missed what the root's constructor writes. A first version missed a `const_cast` on a container's element, a subclass behind a `shared_ptr` and what a `const void*` leads to.

**Cost.** One more short process for each hand-over, in a game that has a constructed const global other than a number.

**Test.** `tests/e2e/patch/test_undeclared_state.py::test_a_constant_that_play_has_written_keeps_its_value` and the next two, seen to fail without the fix.
