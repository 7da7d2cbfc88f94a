# A named pipe hung a server
Kind: hangs. State: fixed.

**Found by** a model tester (fifo-console-hangs-server).

**How it showed.** A thread polled and read a named pipe, and the room hung in step 1.

**Cause.** Each file counted as ready, and its read blocked the one real thread. So did opening a pipe that had no writer.

**Fix.** A read of no bytes from a device now only looks. A thread looks before it reads a pipe, and parks between looks. The loader opens a reader without waiting, and waits in the read.
Making the pipe a descriptor of the server's own was dropped on paper: every `open` would have needed one more reading, to learn the file's kind.
A second tester found that a letter which `fscanf` had pushed back was waited for, and that a pipe with no writer yet seemed ended once it was made non-blocking (fifo-regressions). A stream now tries before it waits.

**Cost.** One small reading every 20 ms while a thread waits. `fscanf`, and opening a pipe to write, still stop the room while they wait.

**Test.** `tests/e2e/servers/test_thread_hooks.py::test_a_thread_that_reads_a_named_pipe_stops_no_other`.
