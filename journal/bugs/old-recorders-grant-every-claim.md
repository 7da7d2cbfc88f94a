# Recorders of e554561 let two gateways change one mark at once
Kind: loss. State: fixed.

**Found by** a model tester, with four of seven recorders on e554561, under faults.

**How it showed.** A reopened mark was released by a filter, and two edits with `was` both won. With every recorder new, neither happened.

**Cause.** Gateways exclude each other by claims at the recorders. An old one does not know the call, and is taken to grant it.

**Fix.** None. An old recorder keeps nothing by which it could refuse the second gateway. To take its answer for a refusal would stop every edit of a mark on old recorders from the moment that the gateways are upgraded, which breaks the promise of an upgrade one server at a time. It is no worse than on e554561, and ends with the upgrade.

**Cost.** None.

**Test.** `Changes.DISABLED_SoDoesOneOnRecordersThatAreTooOldToKnowOfClaims` was then expected to fail.

**Later.** [The ledger](../changes-in-the-ledger.md) settled the rest: there are no claims, and changes wait until every recorder is upgraded. The test is now `Judge.ChangesNoMarkUntilEveryOldFolderIsImportedOrGivenUp`.
