# A disk that was replaced long ago makes a restart count as a new disk
Kind: hang. State: fixed.

**Found by** a model tester of [the fix](new-disk-hides-a-revocation.md) that caused it.

**How it showed.** A disk of five machines was replaced, and all were up for 70 s. After a power cut three came back, and every release was refused.

**Cause.** The fact that names a successor is permanent, and only the running recorder knows that it has met all the others.

**Fix.** Only the message was mended: it had blamed a recent change. To store the fact again once the successor has met all passed this test and the simulation (864e162f), but came too late for a tester, and was taken out. The earlier fix stays, since a revoked token's release is worse than this refusal.

**Cost.** None.

**Test.** Then expected to fail: `OldDisks.DISABLED_NorIsOneThatWasReplacedLongBefore`.

**Later.** [The ledger](../changes-in-the-ledger.md) settled the rest: no disk is suspected any more, though a change needs a larger quorum. The test is now `OldDisks.LetNoFilterOrEditOverlookAReopening`.
