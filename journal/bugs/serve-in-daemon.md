# `--serve` could not start a server that becomes a daemon
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** "could not open /proc/6640/fd/10".

**Cause.** The files were named by the first process, which a daemon outlives.

**Fix.** They belong to a `cat` that ends when the last process that inherited its input does. Reading `/proc/self/fd` in the SDK was rejected: it needs a new SDK, and a wrapper that closes descriptors would have the room read some other file. See served-server-never-exits for what that broke, and for a daemon that closes every descriptor.

**Cost.** One idle process.

**Test.** `tests/e2e/replay/test_serving.py::test_a_server_may_become_a_daemon_before_it_opens_its_room`, seen to fail without the fix.
