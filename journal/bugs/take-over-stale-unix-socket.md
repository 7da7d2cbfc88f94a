# A server with a Unix listener could not be taken over
Kind: promises. State: fixed.

**Found by** a model tester.

**How it showed.** The take-over ended with "Address already in use".

**Cause.** The server removes the old file before it binds, and a take-over only binds.

**Fix.** The host removes a socket's file if a connection to it is refused.

**Cost.** A server that still listens there sees one connection.

**Test.** `OpenPort.ReplacesTheFileOfAUnixSocketOnlyIfNobodyListens`.
