# The thread that ends steps hangs if it polls through a call and counts its tries
Kind: hang. State: open.

**Found by** a model tester.

**How it showed.** `while (!has_answer()) ++tries;` never let the answering thread run, and the room hung.

**Cause.** A loop with calls is a poll only if nothing at all changes.

**Fix.** Two were built, and undone. Both took a loop for a poll if, for some eight million calls, each word of its registers, its stack and the world stayed or grew evenly. A weighted sum shows that with no copy of the world.

1. The thread let steps go by for 5 s, and only then hung. A true endless loop then began 200 steps before its mark's failing step, and `prove` called its true fix `inconclusive`.
2. It let only those threads run that were due in that step. A model tester then showed that a search of 30 million calls which writes nothing looks the same.
   A patch that only shortened it moved the clock, and so "Differs" (long-search-harmless-patch-differs). A wrong verdict is worse than a hang that a sleep or a yield in the loop avoids.

**Test.** Expected to fail: `tests/e2e/servers/test_thread_hooks.py::test_the_thread_that_ends_steps_may_count_its_polls`.
