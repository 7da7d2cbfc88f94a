# A tiny room's core dump took 5.7 GB
Kind: hang. State: fixed.

**Found by** a model tester.

**How it showed.** The dump was mostly zeroes, and under a limit it was cut before the stacks.

**Cause.** The memory that is shared with the uplink was dumped whole.

**Fix.** It is marked `MADV_DONTDUMP`.

**Cost.** A dump does not show the log that was waiting.

**Test.** `tests/e2e/record/test_server_habits.py::test_a_core_dump_leaves_out_what_is_shared_with_the_uplink`, seen to fail without the fix.
