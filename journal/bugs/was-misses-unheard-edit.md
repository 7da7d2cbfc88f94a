# An edit with `was` replaced one that its gateway could not hear
Kind: loss. State: fixed.

**Found by** two model testers.

**How it showed.** An owner was acknowledged on three of seven machines. A gateway that could not reach those answered 200 to an edit that expected no owner, for about half of 24 marks. With its clock 5 minutes slow, a plain later edit through it was lost when the network healed.

**Cause.** `was` was judged by over half the machines, or by three holders, but an edit is on only three, which need not be holders. Edits that cannot see each other were ordered by each gateway's own clock. A mark with no holder in reach was not claimed at all.

**Fix.** `was` needs a fresh report from all but two machines, and a claim. To store an edit that misses a holder on most machines would not do, since marks move away from their edits. A gateway whose clock is 2 s or more from the median of the machines' numbers edits by that median.

**Cost.** An edit with `was` asks every recorder to report, and is refused while three machines are down and not given up. The commands do not use it. The web page does, and [asks before it goes on without](page-edits-stop-with-a-zone.md).

**Test.** `Changes.AnEditThatExpectsNoOwnerDoesNotReplaceOneThatItsGatewayMissed`, `OfTwoEditsOfAMarkWhoseOnlyCopyIsSilentOneWins` and `ALaterEditWinsOverOneThatItsGatewayMissedThoughACalendarIsWrong`, seen to fail without the fix. `InASplitOnlyTheLargerSideEditsAMarkThatBothHave` demanded the fault, and now expects `was` to be refused on both sides.
