# The API's `inspect` of a step with many messages blamed the worker's protocol
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** A step sent 3 million messages, within the 32 MiB that it may. `inspect` gave a 503, "it does not speak tickrec's protocol". A few thousand large ones did the same.

**Cause.** As JSON they were past the 64 MiB of one call. Only the receiver checked that, and it took the length for garbage and closed the connection.

**Fix.** The view lists as many messages as fit, and counts the rest in `more_messages`. Any server whose answer is still too large sends an error that names the limit instead.

**Cost.** Each message is made into text twice.

**Test.** `test_a_step_is_inspected_though_its_messages_do_not_fit_in_the_answer` in `tests/e2e/cluster/test_worker_views.py` and `Rpc.SaysThatAnAnswerIsTooLarge`, seen to fail without the fix.
