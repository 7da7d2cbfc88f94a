# An old disk brings a long purged mark back, into the bin
Kind: wrong answer. State: open.

**Found by** a model that read the journal. Another wrote its test.

**How it showed.** The ledger had forgotten a purge. A holder's old copy was enrolled, and the mark was in the bin again.

**Cause.** [Only a Bloom filter is left](../what-outlives-the-ledger.md#purges-once-their-rows-are-forgotten) of purges before the last million. It can be wrong, so it may not destroy a mark.

**Fix.** None was tried. Purges could be kept on the keepers' disks, but snapshots, checksums and the judge all take the table from memory, so that is a new store under the ledger.
It takes a disk from before the last million purges, or a full ledger. The mark comes back only into the bin, and nothing is lost.

**Test.** Expected to fail: `ForgottenPurge.DISABLED_DoesNotComeBackFromAnOldDisk`.
