# A slow step set off the server's own handler of SIGURG
Kind: promise. State: fixed.

**Found by** a model tester, who read the code.

**How it showed.** A server handled SIGURG, which the manual allows. Its handler ran once a step had been busy for 1 s, or had lasted 10 s.

**Cause.** The room left the signal to the server, but the uplink did not know, and sent it anyway.

**Fix.** Between steps, the room tells the uplink whether the handler is still its own.

**Cost.** Two system calls for each step. A handler that the server installs later, and that passes the signal on, no longer gets a hang its backtrace. The link's version is `trlink06`.

**Test.** `test_a_slow_step_sends_nothing_to_the_servers_own_handler_of_sigurg` in `tests/e2e/record/test_server_habits.py`, seen to fail without the fix.
