# A script's 0 could not be compared with false
Kind: promise. State: fixed.

**Found by** a model tester. The refusal to compare a C number with a boolean caused it.

**How it showed.** `w.lua.target ~= false` was an error when the target was 0, once the check had also read any number of the game's C++.

**Cause.** A plain value does not say where it was read, and only the C++ side was noted.

**Fix.** There is no refusal if the same step has read a script's value that could be the operand, and no value of C's that could.
At first the script's value was enough. A model tester showed that `w.alive ~= false` then passed for an `int` of 0, after `not w.lua.paused`.
So did `w.flags & 4 ~= false`. A script's boolean therefore excuses nothing if C's number was read after it.

**Cost.** In a step that reads a 0 or `false` of both, a script's 0 is compared with `false` by `rawequal`, and so for 1 and `true`.
So is a script's `false` with 0, if C's number was read in between, as a model tester showed. It has the same operands and reads as the false pass, which is the worse of the two.

**Ended by** a decision, in [typed values](../typed-values-in-checks.md): a number never compares with a boolean, and the error names `rawequal`.

**Test.** `tests/e2e/checks/test_check_meanings.py::test_a_scripts_false_is_not_zero_though_a_number_of_c_is_read_after_it`.
