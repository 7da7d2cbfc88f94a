# A mark that had waited for room was released by age as soon as it was saved
Kind: loss. State: fixed.

**Found by** a model tester, on real processes, with no fault.

**How it showed.** A crash mark waited on disk for a full share. `release --older-than 3min` made room, the mark was saved, and the same command took it 3 s later.

**Cause.** A recorder noted its own time at the first try, even one that it refused, and writes that note once.

**Fix.** The note is stored once the hold is admitted and has all its objects, just before the hold's record. A note for each try was rejected: a mark that waits for days would pass the limit on its facts.

**Cost.** None.

**Test.** `Changes.AMarksAgeDoesNotCountFromATryThatFailed`, seen to fail without the fix.
