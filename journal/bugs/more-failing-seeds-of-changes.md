# More seeds of the simulation of changes fail
Kind: verdict. State: open.

**Found by** `tickrec-simulate SEED --changes` at 5545acf1: 15 of the first 6,610 seeds. At a later commit each has another history.

| Seeds | How it showed | What is known |
|---|---|---|
| 5383 | No order explains a read of a mark's owner (rule 27) | Ledger time stands still with no quorum, so a given-up edit without `was` outranks later ones that were acknowledged |
| 1071, 2002, 5548, 5962 | A window shrank (rule 25) | In 1071 that followed the loss of all disks but one, with a full ledger. The widening was probably never enrolled. In 5962 a gateway called the mark held, with its old window, while a new widening's holders were unheard |
| 3360 | With three recorders left and no gateway, a press was not saved in 10 s (rule 24) | The room kept trying dead recorders. It probably knew of too few live ones |
| 508, 863, 1910 | A gateway goes on waiting for a deleted clone | Probably a recorder that awaits admission is told of fenced neighbours, and names them later |
| 5196, 6354, 6569 | No order was found for an edit (rule 27) | Not traced. Probably the limit of the search |
| 6495 | Steps that a mark holds could not be marked again (rule 15) | A holder came up during the look-up, and was taken to have answered |
| 292, 5601 | A command's mark was refused for uneven shares | The checker excuses only the wording for full ones |

Seed 20320 at e98f2486 also fails: a gateway waits for a destroyed disk that had the only copy of a mark which was never acknowledged. Why its withdrawal was lost is not known.

**Test.** None: no small case has been made of any.
