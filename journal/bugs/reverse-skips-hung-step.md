# `reverse-continue` passed over a hung step
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** After Ctrl-C in a hang, it stopped at an old write, and not at the one that caused the hang.

**Cause.** No trap names the moment of an interruption, so the search began at the stop before.

**Fix.** It plays on from that stop for as long as the game had run, and takes the last hit after which the watched bytes are as they were. If there is none, it
says so. `reverse-stepi` from there still goes to the stop before.

**Cost.** It takes up to a step timeout.

**Test.** `test_ctrl_c_stops_a_step_that_hangs` expected the stop in the step before, and now expects the hung step's own.
`test_going_back_from_a_hang_finds_its_cause` in `tests/e2e/replay/test_whole_searches.py`.
