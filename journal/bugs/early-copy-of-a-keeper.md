# An early copy of a keeper's disk was not fenced

**Seen:** in one seed of `tickrec-simulate --changes`, a cloned disk asked the keepers whether it might lead, against rule 30. It had no seat, so it could not.

**Cause:** a folder that wakes at another address becomes a new recorder if it was never in a cluster. That was judged by its standing and its holds.
A keeper's files are synced apart from those, so a snapshot of a cluster's first moments can have the ledger and a standing that knows of none.

**Fix:** a keeper's file counts as having been in a cluster, so the copy stays fenced until `tickrec move`. A recorder makes no such file before it founds a ledger or is recruited.

**Test:** `FencingOfAnEarlyCopy.HoldsIfOnlyTheKeepersFilesTellOfItsCluster`.
