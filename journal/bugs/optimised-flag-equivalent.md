# A flag of an optimised main loop hides a change
Kind: wrong answers. State: open.

**Found by** a model tester, as optimised-flag-equivalent.

**How it showed.** "Equivalent" at `-O2` for a patch that never set a flag in a struct of a server's `main`.

**Cause.** Likely, and not confirmed: the compiler splits the struct, and `compare_numbers_of` only asks whether each changed number is somewhere in the other build's frame. 0 always counts as there, and 1 nearly always is.

**Fix.** None was tried, for lack of time.

**Test.** `tests/e2e/servers/test_moved_locals.py::test_nor_does_a_flag_of_a_struct_that_the_compiler_splits`, which is expected to fail.
