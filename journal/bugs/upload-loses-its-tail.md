# An upload lost its tail
Kind: lost data. State: fixed.

**Found by** a model tester.

**How it showed.** A client sent 2 MB and closed. The server pinged it when it seemed idle, and got 290,789 bytes.

**Cause.** The host read a connection four times in a step, so the client seemed idle. The ping drew a reset, and the host dropped the socket with all that the kernel held.

**Fix.** An error is passed on only after the connection's last byte, paused or not. Connections share all the room that a step has left. While steps have no room for a connection's input, its output waits. Draining the kernel into a buffer of the host was thought through and dropped: a longer upload fills any buffer.

**Cost.** Replies to a client that sends over 1 MiB in a step wait for up to 2 s. An upload that outruns the steps for longer than that can still meet a reset, as on a slow server.

**Test.** `NetworkTest.AConnectionsErrorComesAfterItsBytesThoughItIsPaused`. No test forces the holding of output.
