# A game's mapped file turned to zeros
Kind: promise. State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** `MADV_DONTNEED` wiped it, and `mremap` lengthened it with zeros.

**Cause.** The runtime did not know which pages came from a file.

**Fix.** The world lists them. `MADV_DONTNEED` leaves them as they are, and `mremap` refuses to lengthen them, since the file may be closed. A private page that the game has written keeps that, where the kernel would give the file's bytes again.

**Cost.** Games must be rebuilt.

**Test.** `tests/e2e/replay/test_file_calls.py::test_a_mapped_file_does_not_turn_to_zeros`, seen to fail without the fix.
