# fgetws on a file killed the live server, and fwprintf wrote nothing
Kind: hang. State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** SIGSEGV in libc, or -1.

**Cause.** The game's streams are made by `fopencookie`, and have no wide side.

**Fix.** The wide calls go by way of bytes, on the standard streams too (`wide_streams.cpp`).

**Cost.** Games must be rebuilt.

**Test.** `tests/e2e/replay/test_file_calls.py::test_wide_characters_are_read_and_written`, seen to fail without the fix.
