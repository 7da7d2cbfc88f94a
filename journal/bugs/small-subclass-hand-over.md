# A hand-over left a small subclass or a comparator in its old layout
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** A false "Differs" for swapping two fields of a subclass with no vtable behind a pointer to its base, or of a set's comparator.

**Cause.** The hand-over knew only the declared type.

**Fix.** What a `shared_ptr` was made for is converted by its own type. Any other block that a changed subclass could fill has no known type, and a changed comparator changes its container, so those patches start from step 0.

**Cost.** They start from step 0 even if every such block holds only the base.

**Test.** `tests/e2e/patch/test_undeclared_state.py::test_swapping_their_fields_is_no_difference`, seen to fail without the fix.
