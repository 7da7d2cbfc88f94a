# After a large level load a room never recorded again, and a press at a dropped step was never answered
Kind: re-run. State: fixed.

**Found by** a model tester.

**How it showed.** After 20 steps that read 40 MiB each, every later step was unlogged and F8 stayed pending. In a paused room, a press at a dropped step had no answer.

**Cause.** A dropped record kept its bytes in the ring, and only a logged record freed any. The log writer learned of a gap only from the record after it.

**Fix.** A dropped record gives its readings back as its step ends. The ring says which step was dropped last, so the log writer passes it, frees what came before, and reports the gap when a press or the session's end needs that.

**Cost.** None.

**Test.** `tests/e2e/record/test_log_backlog.py::test_steps_that_read_past_the_limit_cost_only_themselves` and `tests/e2e/record/test_log_backlog.py::test_a_press_at_a_dropped_step_is_answered_though_the_room_is_paused`, seen to fail without the fix.
