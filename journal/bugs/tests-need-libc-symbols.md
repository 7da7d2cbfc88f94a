# `./run test` hung for ten minutes on a machine without the C library's symbols
Kind: promise. State: fixed.

**Found by** running the README's two commands in a minimal Debian 12.

**How it showed.** Two of the debugger's tests waited until their timeout.

**Cause.** They stop at `__restore_rt`, which only `libc6-dbg` names. Machines that had gdb's recommended packages had it.

**Fix.** It is among the tests' packages.

**Cost.** None.

**Test.** Those two, in `tests/e2e/record/test_debugger.py`, on such a machine.
