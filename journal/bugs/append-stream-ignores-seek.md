# `ftell` on a stream that only appends ignored an earlier `fseek`
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** After `fseek(log, 2, SEEK_SET)` it gave the file's size, where glibc gives 2.

**Cause.** Such a stream was always taken to be at the file's end.

**Fix.** It is until it is given a place, and again once it writes or seeks the end. An `OWN_MEMORY` engine's is always there, since it seeks to an old place when it opens its log again.

**Cost.** None.

**Test.** `tests/e2e/replay/test_file_calls.py::test_a_stream_that_appends_tells_where_it_was_put`, seen to fail without the fix.
