# A recorder that could not call out was "safe to stop", and went on taking marks
Kind: loss. State: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** A recorder's token had expired, and `drain` exited 0. Rooms still counted it as a copy. With three such, marks were acknowledged on those alone, and never listed.

**Cause.** A recorder heard of its drain only in replies to its own calls.

**Fix.** A gateway that is asked about a drain sends the fact to a recorder that has not reported, before it answers. A recorder acts on such a fact as soon as it has stored it. One that is off during the whole drain is forgotten, so nobody calls it if it later starts unable to call out. That stays open.

**Cost.** `drain` of a machine that drops packets takes 2 s longer.

**Test.** `Membership.ARecorderThatCannotCallOutIsToldOfItsDrain`, seen to fail without the fix. Then expected to fail: `Membership.DISABLED_SoIsOneThatWasOffUntilItsDrainWasOver`.

**Later.** [The ledger](../changes-in-the-ledger.md) settled the rest: a recorder takes no mark after a start until it has heard from others. The test is now `Membership.SoIsOneThatWasOffUntilItsDrainWasOver`.
