# Every recorded server had the same stack canary
Kind: security. State: fixed for servers, **open** for libraries.

**Cause.** A server's threads keep their stacks, and so the canary, in the world. A constant was the simplest that re-runs.

**Fix.** `tickrec record` draws the session's seed, which servers did not use. The runtime makes the canary of it, keeps it in the world's header, and puts it in place while threads and outside jobs run.
The seed already reaches every play from step 0, so no format changes. A seed of 0, as in all earlier sessions, gives the old constant. A patch whose runtime lacks this is not grafted onto a world that has it.

A global of the runtime's would have kept every new patch from being grafted onto a mark of 0.3.0.

**What is still open.** A library's seed is the studio's, and often known to clients. A drawn canary would give two rooms of one seed different hashes wherever it shows in padding.

**Test.** `tests/e2e/servers/test_record.py::test_each_session_has_a_stack_canary_of_its_own`. For libraries, `test_two_rooms_have_two_stack_canaries` is still expected to fail.
