# A replaced disk let a revoked token release marks
Kind: access. State: fixed.

**Found by** a model tester of the core.

**How it showed.** A token was revoked while two of five machines were off. After a power cut those two came back, with a third that had a new disk. The token released every mark.

**Cause.** The new disk counted towards the majority that confirms a token.

**Fix.** If a witness has taken another's place and is [in doubt](restored-disk-hides-an-edit.md), enough must answer to meet two that had the revocation. The fact that forgets a replaced recorder names its successor, so later gateways know too.

The first attempt doubted every restart, which also covers a restored disk. Four tests then failed: a bare majority could neither release nor give a machine up after a restart, or with a machine added. To allow for two new disks stopped releases with two wiped and one silent of six. Both cases stay open.

**Cost.** After a disk is replaced while others are silent, a release or `drain --lost` needs one machine more than a bare majority, in clusters of five or more.

**Test.** `OldDisks.AnEmptyOneLetsNoRevokedTokenRelease`, seen to fail without the fix. Then expected to fail: `OldDisks.DISABLED_NorDoesOneFromBeforeTheRevocation`.

**Later.** [The ledger](../changes-in-the-ledger.md) settled the rest: it judges each change's token. The test is now `OldDisks.LetNoRevokedTokenRelease`.
