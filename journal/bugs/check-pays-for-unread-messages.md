# A check ran out of memory for messages that it did not read
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** Any check of a step with 3 million messages failed with "not enough memory".

**Cause.** Each message was made into a Lua table before the check was called.

**Fix.** `step.messages` is made when it is first read.

**Cost.** A check that does read so many is still past its 256 MiB.

**Test.** `test_a_check_pays_only_for_messages_that_it_reads` in `tests/e2e/checks/test_check_comparisons.py`, seen to fail without the fix.
