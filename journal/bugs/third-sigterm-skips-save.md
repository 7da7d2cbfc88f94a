# A third SIGTERM, or a SIGQUIT, ended a server before it saved
Kind: lost data. State: fixed.

**Found by** a model tester.

**How it showed.** Three SIGTERMs during a count-down ended the room with no save. SIGQUIT killed `record` (sigquit-not-passed-on).

**Cause.** The host counted requests to stop over the room's whole life, and passed on only five signals.

**Fix.** That count is deleted. Three that no step has taken still end a room that hangs. The host passes on each signal that is no crash, no job control and not its own.

**Cost.** A server that ignores SIGTERM now needs SIGKILL, as it does by itself.

**Test.** `tests/e2e/servers/test_signals.py::test_the_server_itself_decides_what_a_signal_does`.
