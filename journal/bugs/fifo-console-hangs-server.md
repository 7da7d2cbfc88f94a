# A named pipe hangs a server
Kind: hangs. State: open.

**Found by** a model tester.

**How it showed.** A thread polled and read a named pipe, and the room hung in step 1.

**Cause.** Each file counts as ready, and its read blocks the one real thread.

**Fix.** Not tried. `open` could make a description that asks the loader once in each step. A stream on the pipe needs more, since no thread can wait inside libc's own read.

**Test.** `tests/e2e/servers/test_hooks.py::test_a_thread_that_reads_a_named_pipe_stops_no_other`, expected to fail.
