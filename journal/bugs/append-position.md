# A game's streams gave wrong positions, or lost bytes
Kind: promise. State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** `ftell` on an "a+" stream counted from the last read. After an append, a read skipped what others had appended. Of several `ungetc`, one outlived the step. `_IONBF` kept bytes back. A fortified `vdprintf` wrote nothing.

**Cause.** The stream was opened as "r+". The position was taken from the file's size when next asked. The world had room for one byte, and one flag for both kinds of buffering. `__vdprintf_chk` was not wrapped.

**Fix.** Each is as in glibc now. The loader says where the descriptor's own last append ended.

**Cost.** Games must be rebuilt.

**Test.** `tests/e2e/replay/test_file_calls.py::test_streams_have_their_positions_and_bytes` and `test_a_fortified_vdprintf_writes`, seen to fail without the fix.
