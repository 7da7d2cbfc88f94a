# A job that slept never woke in a room with write marks
Kind: hang. State: fixed.

**Found by** the model that fixed [statics in jobs](static-in-job.md), whose test hung.

**How it showed.** A 200 ms sleep in a job had not ended after ten minutes.

**Cause.** While job threads are busy the room's alarm rings again and again. Each restart of the relative sleep added the timer's slack, so what was left never shrank.

**Fix.** It sleeps until a fixed time.

**Cost.** None.

**Test.** `tests/e2e/replay/test_cxx_state.py::test_a_static_that_a_job_makes_leaves_the_same_stacks_on_any_threads`, seen to hang without the fix.
