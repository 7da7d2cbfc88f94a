# A release by filter that broke off could take a mark that was reopened afterwards
Kind: loss. State: fixed.

**Found by** a model tester of the core, by reading the code. It was then shown with the real servers in simulated time.

**How it showed.** A gateway was cut off just as it sent its tombstones. Twenty seconds later the mark was reopened through another, which succeeded. The tombstones then arrived, or the one recorder that had stored them came back, and the mark was released.

**Cause.** A claim runs out after 8 s, and nothing tied the tombstones to it.

**Fix.** The tombstones carry the claim's end, as each recorder's own uptime, and are refused after it. Holders remember a release's claim that was never ended. The next edit then needs a report from every recorder, since any may have a tombstone. Longer claims were rejected: a split can outlast any, and a killed gateway would block edits for as long. Claims are in memory, so if the holders that it hears have also restarted meanwhile, the edit does not wait for a silent recorder.

**Cost.** After such a release, its marks cannot be edited while a recorder is silent and has not been given up. Recorders of e554561 take part in neither check.

**Test.** `src/gateway/interrupted_release_test.cpp`. Both were seen to fail without the fix. The last there was then expected to fail.

**Later.** [The ledger](../changes-in-the-ledger.md) settled the rest: a release is one entry, which is made or not. The test is now `LateChanges.NorDoesOneThatOnlyACutOffKeeperHasStored`.
