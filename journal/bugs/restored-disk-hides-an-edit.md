# A restored disk let a release by filter take a reopened mark
Kind: loss. State: fixed.

**Found by** a model tester of the core.

**How it showed.** A mark was `fixed`, and then reopened. One holder came back from a backup made in between, with the other two off and the gateways restarted. `release --status fixed` took the mark, and an edit with a stale `was` succeeded.

**Cause.** With fewer than three machines missed, a gateway took it that it had heard every edit. A restarted recorder counted as a full witness, though it cannot tell whether its disk is old.

**Fix.** A recorder is in doubt if it started after this gateway last heard a missed one, unless a gateway has since heard every recorder for 40 s. The recorder remembers that, so a new gateway doubts no more than an old one. For a release by edits or text, each machine in doubt counts as missed. For `was`, one does.

So `was` can still be fooled by two old disks, with the third machine silent. That looks exactly like a power cut after which one machine stays off, where the page would then refuse every edit. The replaced value stays in the mark's edits.

**Cost.** With one machine silent and two restarted since, a release by status, owner or text keeps every mark until it is back, given up or forgotten. With two silent and one restarted, `was` is refused too. A recorder that joins counts as restarted, since it may stand in for a wiped one. To a gateway that has never heard the silent ones, a recorder of e554561 is always in doubt.

**Test.** `OldDisks.OneLetsNoFilterOrEditOverlookAReopening`, `NorDoesOneWhoseGatewayWasCutOffAndNeverRestarted` and `TwoLetNoFilterOverlookIt`, seen to fail without the fix. Then expected to fail: `OldDisks.DISABLED_TwoLetNoEditOverlookIt`.

**Later.** [The ledger](../changes-in-the-ledger.md) settled the rest: any two quorums share three machines. The test is now `OldDisks.LetNoFilterOrEditOverlookAReopening`.
