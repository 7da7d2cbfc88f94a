# A server's endless loop on another thread makes no hang mark
Kind: hang. State: open.

**Found by** a model that read the code, the manual or the journal. Another wrote its test.

**How it showed.** A thread looped for 13 s while the main loop went on. No mark was made.

**Cause.** A loop that calls functions goes to the background, and looks like long work.

**Fix.** None was built. A worker with a queue that never empties, and a thread that spins until it is wanted, run for ever in just that way. To end the room would stop such servers, and to mark it would keep a false hang from each of their sessions.

**Test.** Expected to fail, in `tests/e2e/servers/test_open_server_issues.py`: `test_an_endless_loop_on_another_thread_makes_a_hangs_mark`.
