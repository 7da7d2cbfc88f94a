# Under `ulimit -f`, opening a room killed the server
Kind: hang. State: fixed.

**Found by** a model tester.

**How it showed.** SIGXFSZ, with no message.

**Cause.** The limit applies to memory files, and the room's is several gigabytes of holes.

**Fix.** Each memory file is checked against the limit first, and the room does not open. The message and the manual name the limit.

**Cost.** A room still needs the limit raised.

**Test.** `tests/e2e/record/test_server_habits.py::test_a_limit_on_files_is_named_and_kills_no_server`, seen to fail without the fix.
