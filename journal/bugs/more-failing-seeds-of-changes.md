# More seeds of the simulation of changes fail
Kind: verdict. State: open.

**Found by** `tickrec-simulate SEED --changes` at 5545acf1: 15 of the first 6,610 seeds. At a later commit each has another history.

| Seeds | How it showed | What is known |
|---|---|---|
| 5383 | No order explains a read of a mark's owner (rule 27) | The ledger's time stood still with no quorum, so three edits seemed older than one that had been given up. An edit whose time is in doubt is now refused if it is overtaken. A stall that ends just before its receipt may still mislead |
| 1071, 2002, 5548 | A window shrank (rule 25) | A full ledger had not enrolled the widening, whose disks were then destroyed. It now takes widenings |
| 5962 | A window shrank (rule 25) | A gateway had just learned of the widening, had not heard its holders, and called the mark held. It now calls it short |
| 3360 | With three recorders left and no gateway, a press was not saved in 10 s (rule 24) | The room kept trying dead recorders. It probably knew of too few live ones |
| 508, 863, 1910 | A gateway goes on waiting for a deleted clone | Probably a recorder that awaits admission is told of fenced neighbours, and names them later |
| 5196, 6354, 6569 | No order was found for an edit (rule 27) | The search reaches its limit, so they are undecided. Pruning by the values that later edits replace did not help |
| 6495 | Steps that a mark holds could not be marked again (rule 15) | A holder came up during the look-up, and was taken to have answered |
| 292, 5601 | A command's mark was refused for uneven shares | The checker excused only the wording for full ones. It now excuses both |

Seed 20320 at e98f2486 also fails: a gateway waits for a destroyed disk that had the only copy of a mark which was never acknowledged. Why its withdrawal was lost is not known.

**Test.** `LateChanges.AnEditThatWaitedForAQuorumIsNotPutBeforeAnOlderOne`, `Judge.TakesWideningsWhenItIsFull` and `Widening.WhoseHoldersAreUnheardMakesItsMarkShortAtOnce`.
Seeds 5383, 1071, 2002, 5548, 5962, 292 and 5601 pass with their fixes applied to 5545acf1, though a fix may change a history.
