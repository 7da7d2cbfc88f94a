# A FILE* printed with %p gave the process's own address
Kind: re-run. State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** The text differed in the re-run.

**Cause.** A gate swaps any argument that is a stream's stand-in for libc's stream, the values to print too.

**Fix.** It swaps none for `snprintf`, `syslog` and their kin. `fprintf` passes its values in a list, which was never swapped.

**Cost.** Games must be rebuilt.

**Test.** `tests/e2e/replay/test_cxx_state.py::test_a_files_address_prints_the_same_in_a_rerun`, seen to fail without the fix.
