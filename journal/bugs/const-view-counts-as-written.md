# A constant that views a variable was taken for written
Kind: promise. State: fixed.

**Found by** a model tester. The fix of [written constants](const-global-loses-mutable-state.md) caused it.

**How it showed.** A patch to a const struct that has a `span` of a global variable was inconclusive on a late mark.

**Cause.** The constant's digest took in what its span leads to.

**Fix.** For this test a span or a `string_view` of a global counts by its place. One of the heap still counts by its contents.
Leaving out a variable's heap block too was tried: the constant is then made anew, and points into a copy of that variable.

**Cost.** None.

**Test.** `tests/e2e/patch/test_undeclared_state.py::test_a_constant_that_only_views_a_variable_is_not_written`, seen to fail without the fix.
