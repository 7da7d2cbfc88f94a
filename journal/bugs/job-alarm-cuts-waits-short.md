# A wait in a job's OutsideWorld scope ended with EINTR
Kind: promise. State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** `usleep`, `poll` or `sem_timedwait` returned early, unless write marks were off.

**Cause.** Such a call ends the marks and stops their timer. During a parallel loop both were put off until the step's end.

**Fix.** The timer is stopped at once. A raw `nanosleep` passes no gate, so the timer can still cut it short, and its result is recorded.

**Cost.** For the rest of that one step, nothing bounds the marks.

**Test.** `tests/e2e/replay/test_jobs.py::test_no_signal_of_the_rooms_cuts_a_wait_in_a_jobs_scope_short`, seen to fail without the fix.
