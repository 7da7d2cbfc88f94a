# A debugger test failed now and then, and a debugger that attached in the timer's handler was noticed late
Kind: hang. State: fixed.

**Found by** a full test run on a busy machine, once.

**How it showed.** gdb attached within a step, and printed "received signal SIGVTALRM".

**Cause.** The kernel marks a thread as traced, and then sends it SIGSTOP. A signal that it takes in between stops it first, and gdb names that one, whatever its settings. It passes it on at the first `continue`. A six-line C program that signals itself, with no tickrec in it, gave that message in 9 of 40 attachments. So the test was wrong. Brawl itself did not show it again: 0 of 20 under a flood of signals.

Reading that code showed a real race beside it. The room looks for a debugger as a step begins and in the timer's handler, and then sets the timer. One that attached between the two went unnoticed for up to 2 ms, in which the game could meet a breakpoint inside a jump.

**Fix.** The test allows that one signal's name before gdb has attached, and none afterwards. The room looks again after it has set the timer.

**Cost.** One more reading of the clock for each step and each look.

**Test.** `tests/e2e/record/test_debugger.py::test_a_debugger_that_attaches_in_the_timers_handler_is_noticed_before_the_game_goes_on`, seen to fail without the fix.
