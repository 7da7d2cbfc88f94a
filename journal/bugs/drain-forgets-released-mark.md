# A drain called the last holder of a released mark safe to stop
Kind: wrong answer. State: fixed.

**Found by** a model tester.

**How it showed.** In `drain-forgets-released-mark`, a recorder with the only copy of some released marks was off, and the gateway restarted. `drain` exited 0, the disk was reused, and the undo brought back lost marks.

**Cause.** A recorder that was never heard counted as known if no mark was `unreachable`. A mark in the bin is `released` whatever its copies, and one that lacks a widening is `short`.

**Fix.** The index counts marks that have steps out of reach, whatever their state. While there is one, such a recorder is not safe to stop, and no holder is forgotten for its long silence.
Released marks that have a copy in reach no longer count as ones that it may have taken unreported, which had kept the drain waiting.

A first version also waited for such a holder after its disk had been replaced. Seeds 0 and 66 of `--bins` failed, since a gateway then waited for destroyed disks.

**Cost.** While a released mark has no copy, the drain of a recorder that the gateway has never heard needs `--lost`.

**Test.** `NoRoom.ADrainDoesNotForgetASilentRecordersLastCopyOfAReleasedMark`.
