# A disk with no inodes hangs F8, with no warning
Kind: hang. State: fixed.

**Found by** a model tester.

**How it showed.** A recorder took nothing, and was shown as up.

**Cause.** A failure to create a file was not noted as one to append is.

**Fix.** It is, so the disk counts as full: history is evicted, or the recorder says that it has no room.

**Cost.** None.

**Test.** `LargeBudget.ADiskWithNoInodeLeftSaysSo`.
