# A flag of an optimised main loop hides a change
Kind: wrong answers. State: partly fixed.

**Found by** a model tester, as optimised-flag-equivalent.

**How it showed.** "Equivalent" at `-O2` for a patch that never set a flag in a struct of a server's `main`.

**Cause.** The compiler splits the struct, and `compare_numbers_of` only asks whether each changed number is somewhere in the other build's frame. 0 always counts as there, and 1 nearly always is.

**Fix.** When such a number changes, some number of the other frame must get that value in the same step. One that was not seen in the step before may have, since a compiler can copy a loop's call.

The first attempt still passed a flag that was cleared, with Clang. A dead word that held an address counted as a 0 that was seen for the first time, in every step.

**What stays.** Two flags that are always set in the same step stand in for each other.

**Cost.** A harmless edit is `inconclusive` if only one build keeps a changing 0 or 1 across the wait.

**Test.** In `tests/e2e/servers/test_moved_locals.py`: `test_nor_does_a_flag_of_a_struct_that_the_compiler_splits` and `test_one_flag_of_an_optimised_loop_does_not_stand_in_for_another`, seen to fail without the fix.
What stays has an expected failure: `test_even_if_both_are_set_together`.
