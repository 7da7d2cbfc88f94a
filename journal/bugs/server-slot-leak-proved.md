# A server's leak that was put off by one connection was proved
Kind: wrong answers. State: partly fixed.

**Found by** a model tester, as server-slot-leak-proved.

**How it showed.** A server leaked a seat at each disconnection. A patch that raised the limit from 4 to 5 was "Fixed".

**Cause.** A server's long plays repeated decoded inputs and packets, but no connection.

**Fix.** One more long play repeats the connections that the window accepts, with their packets and under new numbers. It is played if one of them ends in the window. A failure counts only if the same steps without them pass, and if it comes both with the recorded inputs repeated and with none.
The first fix had only the latter, and so played leaves without arrivals in a server that decodes those (returning-visits-crash-true-fix).

**What stays.** A leak that needs the inputs too is missed, since a player who comes back may get another number. A connection from before the window is not repeated, nor is a typed line, a signal or a backend's reply. So a leak that needs one of those can still be [put off](rare-bug-is-proved.md).

**Cost.** One long play, for such a server.

**Test.** `tests/e2e/servers/test_patched_servers.py::test_a_long_play_has_the_clients_connect_again`.
