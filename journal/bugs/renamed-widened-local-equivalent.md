# A local that is renamed and widened hides a change
Kind: wrong answers. State: open.

**Found by** a model tester, as renamed-widened-local-equivalent.

**How it showed.** "Equivalent" for a patch that turned `int total` of a server's `main` into `long score`, and doubled what it adds.

**Cause.** Renamed locals are paired only if they have the same type, and one with no partner raises no doubt. Pairing numbers of any type had doubted harmless patches: see [renamed-local-hides-change](renamed-local-hides-change.md).

**Fix.** None was tried, for lack of time.

**Test.** `tests/e2e/servers/test_moved_locals.py::test_nor_does_one_that_is_renamed_and_widened`, which is expected to fail.
