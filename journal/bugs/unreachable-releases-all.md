# A release by filter took healthy or reopened marks that a paused or cut-off gateway had chosen
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** With one of two gateways cut off, `release --state unreachable,lost` destroyed 20 of 20 marks that had three good copies. `--status fixed` took a mark that had been reopened, also with no fault while the command waited for its "y". A gateway that woke from a pause listed marks without the newest, and named nobody as silent.

**Cause.** One gateway chose from its cache. Another was given bare ids, and checked nothing.

**Fix.** A new call, `ReleaseMatching`, carries the filter. Its gateway has every recorder report, and matches each mark again. It keeps a mark if three machines are silent and one of its holders is, or if it matches only for a holder's silence. The read is the old `ReportNow`, so it works with recorders of any version. After a pause, a gateway waits for new reports and counts the rest as silent. An edit through another gateway could still come between that read and the tombstone, so both now claim their marks at the holders first.

**Cost.** One report from every recorder for each 2,000 marks. `unreachable` marks are released by id, or after `drain --lost`. Older commands send no filter, and stay unsafe.

**Test.** `src/gateway/changes_test.cpp`, and `tests/e2e/cluster/test_releases.py::test_a_mark_that_is_reopened_while_the_release_asks_is_kept`, seen to fail without the fix.
