# The original's constructors had less scratch than the patch's
Kind: promise. State: fixed.

**Found by** a model tester. The fix of [written constants](const-global-loses-mutable-state.md) caused it.

**How it showed.** No patch could take over a world whose const table needs 1.3 MB for a moment to be built.

**Cause.** That fix runs the original's constructors again, with the least room that a reserve has. A world's reserve is up to 2 MiB larger.

**Fix.** They get as much as the world's reserve.

**Cost.** None.

**Test.** `tests/e2e/patch/test_undeclared_state.py::test_a_constants_constructor_has_as_much_scratch_as_the_patchs`, seen to fail without the fix.
