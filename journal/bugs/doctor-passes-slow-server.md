# The doctor called a server "safe to record" that then ran at half speed
Kind: wrong answer. State: fixed, but for one form.

**Found by** a model reviewer, with a thread pool that does 70 ms of work in each 33 ms frame.

**Cause.** A recorded server's threads share one core. The doctor printed the work in a step, and judged nothing by it.

**Fix.** The fault `too_slow`, by the second half of the steps, since the first may load a map. It has two forms, since a step may either overrun or be cut short:

- The steps' processor time is on average over a step's length. The wall clock would fail good servers on a busy machine.
- 40% of the steps end while a frame waits for a thread that was interrupted. Each step then looks light, and the frames are slow.

That pool now gets "56 ms of work in a step of 33 ms", with `tickrec_end_step` or without.

**What is left.** Without `tickrec_end_step`, the second form cannot be told from endless background work, which is allowed. `steps_with_work_left` shows it in a real room.

**Test.** `tests/e2e/servers/test_threads.py::test_the_doctor_fails_a_server_whose_work_does_not_fit_its_step`. The test after it is expected to fail.
