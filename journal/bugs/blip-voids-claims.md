# If a mark's holders stalled for 2.6 s, two changes that exclude each other both won
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** Two edits with one `was` both got 200. And a release of `fixed` marks took one whose reopening was acknowledged.

**Cause.** A claim that no holder had answered in 2 s counted as granted. Both gateways then waited for reports, and went on at the same instant.

**Fix.** If a holder reports and none has granted the claim, an edit is refused and a release keeps the mark.

**Cost.** A change that meets such a stall must be tried again.

**Test.** `Changes.OfTwoEditsThatWaitForStalledHoldersAtMostOneWins`, seen to fail without the fix.
