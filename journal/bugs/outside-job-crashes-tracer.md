# `blame` and `log` reported a crash in a server with outside jobs
Kind: wrong answer. State: fixed.

**Found by** a model tester (outside-job-crashes-tracer).

**How it showed.** Both said that the game crashed with signal 5, on a mark that re-runs exactly. `log` also said that the line did not run.

**Cause.** Only the game's own thread is traced, and a job's real thread ran into a breakpoint.

**Fix.** A death by that signal, which the traced thread did not raise, is known for what it is. `blame` then plays again with no breakpoints in the libraries' code, and names the line. `log` and `debug` say that they cannot stop in such a thread.
Tracing those threads too was not built: they run beside the steps, so their stops belong to no step and cannot be played backwards.

**Cost.** One more play for such a `blame`, whose stack can lack a library's frame.

**Test.** `test_an_outside_job_is_not_said_to_crash_under_a_tracer` in `tests/e2e/servers/test_looking_at_threads.py`.
