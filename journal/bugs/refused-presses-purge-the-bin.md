# Each press on a disk that was too full purged the bin again
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** By reading. A recorder whose budget had been lowered below its bin purged a press's size, refused the press all the same, and did so again for the next.

**Cause.** It purged before it knew whether that could be enough.

**Fix.** It purges nothing while its holds alone are over what the disk has. If a purge is in vain for another reason, as when something else keeps filling the disk, it purges no more until the disk has room. In both cases it thins the bin instead.
A press that this recorder took and others refused had earned a purge too. A hold now earns one only if it is still there after 1.5 s.

**Cost.** One press's size can still be purged in vain, once.

**Test.** `Bin.PressesThatADiskRefusesAllTheSamePurgeNothing` and `Bin.PressesThatAreWithdrawnPurgeNothing`.
