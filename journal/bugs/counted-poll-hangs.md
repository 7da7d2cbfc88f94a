# The thread that ends steps hung if it polled through a call and counted its tries
Kind: hang. State: partly fixed.

**Found by** a model tester.

**How it showed.** `while (!has_answer()) ++tries;` never let the answering thread run, and the room hung.

**Cause.** A loop with calls was a poll only if nothing at all changed.

**Fix.** It is one too if, for some eight million calls, each word of its registers, its stack and the world stays or grows evenly. A digest that is a weighted sum shows that with no copy of the world.
The threads that are ready then run, or else those whose sleeps end in this step.

To give way after so many calls of any kind was rejected: a harmless patch to a long frame would move that switch, and so differ.

**What is still open.** An answer that needs a later step never comes. To let steps go by for 5 s, and only then hang, was built and undone. A true endless loop then began 200 steps before its mark's failing step,
and `prove` called its true fix `inconclusive`, since the patch could not take over just before the failure.

**Cost.** Each such poll takes about 25 ms of a core. Other threads may run in the middle of a search of over eight million calls that writes nothing.

**Test.** In `tests/e2e/servers/test_hooks.py`: `test_the_thread_that_ends_steps_may_count_its_polls`, seen to fail without the fix, and the two after it. Its case of 40 ms is expected to fail.
