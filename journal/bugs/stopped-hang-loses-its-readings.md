# A hang that SIGTERM ends loses its instructions' results, and is blamed on something outside the game
Kind: verdict. State: open.

**Found by** a model tester.

**How it showed.** A step hung because of what `rdrand` gave, and a watchdog sent SIGTERM after 3 s. The re-run passed that step. With SIGABRT it hangs again.

**Cause.** Probably that a step's results are logged when it ends or crashes, and SIGTERM does neither.

**Fix.** Not tried yet.

**Cost.** None.

**Test.** `tests/e2e/test_instructions.py::test_the_step_that_a_room_is_stopped_in_has_its_readings`, expected to fail.
