# A small subclass with no vtable was not compared
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** "No difference" for a changed member of such a subclass, behind a smart pointer to its base or in the padding that ends the base.

**Cause.** Up to 31 bytes after a smart pointer's target were taken for what its block was rounded up by, and padding was never compared.

**Fix.** The vtable of a `shared_ptr`'s counts names the class that it was made for, so that object is compared by its own type. Otherwise the rest of a block is compared unless it is zeros. Padding that a known subclass uses may also hold stale bytes, so a difference there is `inconclusive`.

**Cost.** A harmless patch can be inconclusive if such a base is copied whole into a block of its own, with other stale padding.

**Test.** `tests/e2e/patch/test_undeclared_state.py::test_subclasses_comparators_deleters_and_views_are_compared`, seen to fail without the fix, and `test_padding_that_a_subclass_may_use_settles_nothing`.
