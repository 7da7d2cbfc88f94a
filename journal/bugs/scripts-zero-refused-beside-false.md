# A script's 0 could not be compared with false
Kind: promise. State: fixed.

**Found by** a model tester. The refusal to compare a C number with a boolean caused it.

**How it showed.** `w.lua.target ~= false` was an error when the target was 0, once the check had also read any number of the game's C++.

**Cause.** A plain value does not say where it was read, and only the C++ side was noted.

**Fix.** There is no refusal if the same step has read a script's value that could be the operand.

**Cost.** In such a step a C number that is compared with that boolean is simply unequal, as Lua has it.

**Test.** `tests/e2e/test_check_meanings.py::test_a_scripts_zero_is_not_false_though_the_check_reads_a_number_of_c`, seen to fail without the fix.
