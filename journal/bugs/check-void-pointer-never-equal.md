# A `void*` was never equal to a pointer to a number
Kind: verdict. State: fixed.

**Found by** a model tester, as a lead.

**How it showed.** `expect(w.held ~= w.handle)` passed though the `int*` and the `void*` led to one place.

**Cause.** The first was followed to its number, and the second reads as the text of its path.

**Fix.** It is an error, as it already was for a pointer to a struct. Comparing paths would not do: a `void*` is named after the outermost thing at its place.
The first fix missed a `char*`, which reads as a text, and the second a `char` array, as model testers showed.

**Cost.** The error comes for two different places too.

**Test.** `tests/e2e/checks/test_check_comparisons.py::test_a_comparison_that_cannot_be_made_is_an_error`, seen to fail without the fix.
