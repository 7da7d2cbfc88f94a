# One press purged most of the bin
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** In `one-press-purges-the-bin`, ten sessions of 15 marks were released at once. One new mark purged 124 of them, to free the room of 15.

**Cause.** Marks were taken by age and then by their random ids, until enough was freed. A checkpoint is freed only by the last mark that shares it, and all that were passed on the way went too.

**Fix.** The candidates are the oldest marks that would free twice what is needed. One goes last if most of its bytes would stay pinned even so. The others go in the order in which their bytes are freed, so sharers go together.
The first fix grouped marks by session and checkpoint. A second model tester then lost 70 of 96 marks whose sessions shared only their maps (`one-press-purges-a-maps-bin`). Now only the objects count.

**Cost.** A mark that frees little can outlast one that was released after it.

**Test.** `Bin.ANewMarkPurgesFewOfTheMarksThatShareCheckpoints`, in which 91 of 100 were purged before, and the test after it.
