# A hang that a watchdog ended lost its instructions' results, and was blamed on something outside the game
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** A step hung because of what `rdrand` gave, and a watchdog sent SIGTERM after 3 s. The re-run passed that step. With SIGABRT it hangs again. The same happened if a watchdog's thread called `abort` or `exit`, and with SIGKILL.

**Cause.** A step's results were logged only when it ended, when its own thread crashed, or after 10 s.

**Fix.** Every ending that the SDK sees logs them. Only a thread that plays the step may read them, so another thread sends SIGURG to a stuck tick thread and waits for it. SIGKILL cannot be seen, so the uplink sends that signal once a step has run for 1 s. It does so only while the thread is running, since a signal can make a waiting call fail in a step that is only slow. No backtrace is taken that early.

**Cost.** A watchdog's thread can wait up to 1 s, if the tick thread blocks SIGURG. A step that is killed in its first second, or has only waited since, still has no results in the log, as it has none of the files that it had yet to read.

**Test.** `test_the_step_that_a_room_is_stopped_in_has_its_readings` and the two after it in `tests/e2e/replay/test_instructions.py`, all seen to fail without the fix.
