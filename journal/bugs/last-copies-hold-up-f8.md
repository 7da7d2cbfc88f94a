# With no quorum, a bin of last copies holds up F8
Kind: promise. State: open.

**Found by** a model that read the code, the manual or the journal. Another wrote its test.

**How it showed.** A recorder's share was full of released marks that no other machine had. With no quorum, it took 9 new marks where its share has room for 11.

**Cause.** [Only a purge can free a last copy](full-bin-refuses-f8.md), and a purge needs a quorum.

**Fix.** None is safe: the release may have been undone. The press waits for the ledger.

**Test.** Expected to fail: `Bin.DISABLED_NewMarksFillTheShareThoughItHasOnlyLastCopiesAndThereIsNoQuorum`.
