# A mark diverged after a logger's time stamp or `perror`
Kind: re-run. State: fixed.

**Found by** a model tester.

**How it showed.** The game logged a failure and then read `errno`. Or it called `localtime` with a time that is out of range. F8 said saved, and the re-run diverged.

**Cause.** glibc's first time conversion in a process opens the zone's file, which the sandbox refuses. `perror` leaves `EINVAL` if `stderr` is write-only. A conversion that fails has already written an address of libc's, and that was wiped only after a success.

**Fix.** `perror`, `syslog`, `strftime` and a conversion that succeeds leave `errno` alone. The result is wiped either way.

**Cost.** Games must be rebuilt.

**Test.** `tests/e2e/replay/test_library_state.py::test_a_logger_leaves_nothing_of_the_machine`, seen to fail without the fix in all cases but `strftime`.
