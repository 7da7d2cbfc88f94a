# The doctor called a game safe whose every F8 was answered `cannot_rerun`
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** A game woke a futex by an inline `syscall` in every step. The doctor said `safe`, even with `--like` that very mark.

**Cause.** It looked only at imports and at differences between runs, and never asked its live run for the obstacles that a room notices.

**Fix.** Whatever a room would report is a fault, `obstacle`, unless another fault says more. The live run is given `--allow` as a room is given `TICKREC_ALLOW_IMPORTS`.

**Cost.** A game whose rooms allow `syscall` or `rdtsc` needs the same word after `--allow`.

**Test.** `tests/e2e/record/test_doctor_and_rooms.py::test_a_raw_system_call_is_a_fault_until_it_is_allowed`, seen to fail without the fix.
