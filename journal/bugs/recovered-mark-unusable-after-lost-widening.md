# A recovered mark took no check if a later widening was lost
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** A mark was widened after the last backup, and its three holders' disks died. After `recover`, checks and `batch` were refused for ever, and each backup exited 3 and pruned nothing (recovered-mark-unusable-after-lost-widening).

**Cause.** The ledger still listed the lost window, and since this release a listed window that nobody has is a gap.

**Fix.** If every silent recorder has been replaced or given up, `recover` names such a window as lost and notes its id in the mark's edit `lost_holds`. Commands then do without it.

Withdrawing the hold was rejected: a disk that turned up later would lose its copy. So was passing over every lost window unasked, since an export or a verdict would then shrink without anyone's word.

**Cost.** [The mark stayed `short`](given-up-widening-stays-short.md) at first. A command that meets a missing window asks a gateway once more.

**Test.** `tests/e2e/cluster/test_backup.py::test_a_recovered_mark_does_without_a_widening_that_is_lost`.
