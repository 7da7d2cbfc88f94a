# A press waits for slow recorders while others are idle
Kind: hang. State: partly fixed.

**Found by** a model, in an audit.

**How it showed.** In an audit, a press took 21 s while all of its recorders were slow. Other slow presses, in a fleet's first
seconds and in storms, were never explained.

**Cause.** A recorder that answers pings is replaced only once another has finished, so as not to add to an overload. With all
three stuck on their disks, none was.

**Fix.** A ping's answer says whether the disk has owed an answer for 3 s, and the press then brings in another recorder. Two
other causes went with [moved recorders](moved-recorder-stalls-f8.md) and [silent addresses](name-with-dead-address.md). The
unexplained presses, and the stalls of the fleet run, were not reproduced: they need a fleet.

**Cost.** A cluster whose disks are all 3 s behind is asked for more copies of each press.

**Test.** `SickDisk.UnderEveryRecorderOfAPressMakesItTryOthers` in `src/gateway/failing_disks_test.cpp`.
