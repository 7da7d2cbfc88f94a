# A stream that only appends is said to be at its file's end
Kind: wrong answer. State: partly fixed.

**Found by** a model that read the code, the manual or the journal. Another wrote its test.

**How it showed.** Two streams appended 3 and 4 bytes to one file. `ftell` of the first gave 7, where a plain program gets 3.

**Cause.** [Its position is not kept](append-offsets.md).

**Fix.** It asks where its own descriptor is, which starts at the file's end as it is opened. An `OWN_MEMORY` engine's is still at the file's end:
a restored engine opens its log again, and would otherwise ask what the room never did.

**Cost.** Games must be rebuilt.

**Test.** `tests/e2e/replay/test_file_calls.py::test_a_stream_that_appends_keeps_its_own_position`, seen to fail without the fix.
Expected to fail, in `test_open_reruns.py` beside it: `test_an_engines_stream_that_appends_keeps_its_own_position`.
