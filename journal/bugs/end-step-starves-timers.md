# Other threads' sleeps never ended once the main loop was behind
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** A thread that saved once a second made 6 saves for 19, and none after a pause.

**Cause.** `pass_time` is all that ends a timed wait, and it did nothing after `tickrec_end_step`. Each new step still moved the clock past the deadlines.

**Fix.** Where time stands still, `pass_time` ends the waits whose deadlines have passed. Sleeps, timed conditions, polls and timers all wait through it.

**Cost.** Such a wait ends up to two steps late.

**Test.** `tests/e2e/servers/test_saves.py::test_sleeps_end_though_the_main_loop_never_waits`, seen to fail at f9183b62.
