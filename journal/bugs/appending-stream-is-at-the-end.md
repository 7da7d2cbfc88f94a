# A stream that only appends is said to be at its file's end
Kind: wrong answer. State: open.

**Found by** a model that read the code, the manual or the journal. Another wrote its test.

**How it showed.** Two streams appended 3 and 4 bytes to one file. `ftell` of the first gave 7, where a plain program gets 3.

**Cause.** [Its position is not kept](append-offsets.md).

**Fix.** None was tried in this round.

**Test.** Expected to fail, in `tests/e2e/replay/test_open_reruns.py`: `test_a_stream_that_appends_keeps_its_own_position`.
