# A span into a constant made all of it state
Kind: verdict. State: fixed.

**Found by** a model tester, who tried to break [the comparison of views and deleters](container-state-not-compared.md), which caused it.

**How it showed.** The world held a span of two rows of a const vector or string. A patch to another row "Differs" in step 1, at an index past the span.

**Cause.** A span counted as a pointer that may write, so its whole block was compared as state. And nothing showed that a constant owns a string's block.

**Fix.** A span of const is a pointer to const, and the comparison notes the blocks of constant strings and byte vectors. Where the span points is still compared.

**Cost.** None.

**Test.** `tests/e2e/patch/test_undeclared_state.py::test_a_span_does_not_make_the_rest_of_a_constant_state`, seen to fail without the fix.
