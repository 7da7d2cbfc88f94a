# An outside job's crash re-ran as identical
Kind: re-run. State: fixed.

**Found by** a model tester.

**How it showed.** A job of `tickrec_run_outside` threw after some work. Its crash's mark re-ran with no word of a crash.

**Cause.** The job ended the process between steps, or beside one. The log said only that the job was late, so the re-run ended without waiting for it.

**Fix.** The handlers of fatal signals, in a room and in a re-run, end only the thread of a job that faults, aborts or runs a breakpoint. The job counts as having arrived. Its owner runs it again and waits, so the process dies in a logged step, with the job's own backtrace. To raise the signal in the owner instead would have lost that backtrace. A server must be built again.

An overflow of the job's stack left no room for a handler, so its thread now has a stack for signals. A job's `exit` ran the world's handlers from outside the world. It now ends only the job, whose owner makes the call as the job arrives.

**Cost.** A job that crashes runs twice, and the step waits for the second run.

**Test.** `test_outside_jobs.py::test_its_crash_reruns` and `test_it_may_end_the_server`.
