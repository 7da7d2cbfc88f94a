# Checks misread texts and pointers
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** `find` passed conditions that were false: a `char` array read as "dead\0ng", and a pointer to a number, an enum
or a string equalled no value.

**Cause.** Only trailing zeros were cut, and every pointer was an object.

**Fix.** In a check a text ends at its first zero, and a pointer to a scalar compares and calculates as that. At first it was made
the scalar itself, which [broke other checks](check-numerals-do-not-wrap.md).

**Cost.** A check cannot read past a zero in a `char` array.

**Test.** `tests/e2e/checks/test_check_values.py::test_a_text_ends_at_its_zero_and_a_pointer_is_what_it_points_to`, seen to fail without
the fix.
