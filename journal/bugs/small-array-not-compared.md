# Only the first element of a small heap array was compared, or handed over
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** "No difference" for a change to `new int[2]`, and a false "Differs" for moved fields in `new
Wheel[3]`.

**Cause.** A block that one element could have asked for was taken to hold one, and its rest to be zeros, which nothing
checked.

**Fix.** It is an array if that rest is not zeros.

**Cost.** None.

**Test.** `tests/e2e/patch/test_compared_state.py::test_a_short_array_behind_a_plain_pointer_is_compared_whole`, seen to fail
without the fix.
