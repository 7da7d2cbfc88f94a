# `tickrec record` did not pass on a request to suspend or to go on
Kind: hangs. State: fixed.

**Found by** a model tester, who sent both releases the same signals.

**How it showed.** A paused server never ended after SIGTERM and SIGCONT for `tickrec record` alone, which is how a service manager ends one.

**Cause.** [The supervisor](crash-in-a-container-leaves-no-mark.md) left SIGTSTP and SIGCONT to the terminal, which sends them to the whole group.

**Fix.** It passes both on. SIGTSTP stays pending until it stops the supervisor, so a SIGCONT that comes meanwhile cancels it.

**What stays.** SIGSTOP cannot be passed on. Send it to the child or to the group.

**Test.** In `tests/e2e/servers/test_supervisor.py`: `test_a_paused_server_is_ended_as_a_service_manager_does_it` and the test after it, seen to fail without the fix.
