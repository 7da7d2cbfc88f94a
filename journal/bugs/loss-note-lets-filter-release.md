# A release by filter took a mark whose last holder was only silent, after a gateway's restart
Kind: loss. State: fixed.

**Found by** a model tester of [the fix](lists-that-mislead.md), which caused it.

**How it showed.** Two holders got new disks, and the third was off for five minutes. `release --state unreachable` through a new gateway took the mark. In the same way, a crash mark whose holders came back had no backtrace.

**Cause.** That gateway knew the mark only by the note of its loss. The note names no holder, so none seemed unheard. It also leaves out the backtrace, and the first description was kept for good.

**Fix.** Such a mark matches a filter only if every recorder is heard or given up, which [was not enough](absent-disk-lets-filter-release.md). A real hold's description replaces the note's.

**Cost.** While any recorder is silent, such a mark is released only by its id.

**Test.** `LostCopies.OfWhichOneIsOnlySilentAreNotReleasedByAFilterAndComeBackWhole`, seen to fail without the fix.
