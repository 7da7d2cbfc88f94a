# One press purged most of the bin
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** In `one-press-purges-the-bin`, ten sessions of 15 marks were released at once. One new mark purged 124 of them, to free the room of 15.

**Cause.** Marks were taken by age and then by their random ids, until enough was freed. A checkpoint is freed only by the last mark that shares it, and all that were passed on the way went too.

**Fix.** The oldest marks are still the only candidates. They are grouped by checkpoint, and the groups that free most for each mark go first. No part of a group goes if the whole is too large.

**Cost.** A mark that frees little can outlast one that was released after it.

**Test.** `Bin.ANewMarkPurgesFewOfTheMarksThatShareCheckpoints`, in which 91 of 100 were purged before.
