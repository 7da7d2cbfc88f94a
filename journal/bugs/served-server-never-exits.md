# Under `--serve`, a server that waits for all its children never ended
Kind: hang. State: fixed.

**Found by** a model tester who was asked to break an earlier fix.

**How it showed.** It waited for a `cat` that waited for it.

**Cause.** My fix of serve-in-daemon started the process that holds the files as a child, which the server inherited.

**Fix.** That process is started through a shell that exits. It also outlasts its input by 20 s, for a daemon that closes every descriptor before it opens its room.

**Cost.** The served world stays in memory for 20 s after the server ends. A daemon that closes its descriptors and then takes over 20 s to open its room gets "could not open".

**Test.** `tests/e2e/replay/test_serving.py::test_a_server_inherits_no_child_that_it_might_wait_for`.
