# More seeds of the simulation of changes fail
Kind: verdict. State: open.

**Found by** `tickrec-simulate SEED --changes` at 5545acf1: 15 of the first 6,610 seeds. At a later commit each has another history.

| Seeds | How it showed | Cause | Fix |
|---|---|---|---|
| 5383 | Three acknowledged edits were hidden by one that had been given up | Ledger time stood still with no quorum, so they seemed the older | An overtaken edit is refused if either time is in doubt |
| 1071, 2002, 5548 | A window shrank | A full ledger had not enrolled the widening, whose disks were then destroyed | It takes widenings until it is twice as full |
| 5962 | A window shrank | A gateway had learned of the widening, had not heard its holders, and called the mark held | It calls it short |
| 5196, 6354, 6569 | No order was found for an edit | The search gave up. Each has an order | A second search, below |
| 292, 5601 | A mark was refused for uneven shares | The checker knew only one wording of that refusal | It knows both |
| 508, 863, 1910, 3360, 6495 | | [Recorders were left unasked](recorders-left-unasked.md) | That page also has seed 20320 |

The ten seeds of the first five rows passed with their fixes applied to 5545acf1, though a fix to a server may change a history. The bound on widenings came later.

## Edits across a stall

The first fix had a gateway notice that time had stood still while its edit waited. That missed a stall which ends just before the edit: keepers that restart
count on from their last entry, so ledger time can even go back. Now an edit names the entry by which it was timed, and a leader compares times only within its own run of entries.
The keepers' calendars could have bridged a stall, but they may be wrong.

The price is refusals. With two to five of five keepers killed or frozen, 8 of 12 rival edits got a 409, and the other four stood. An edit with no rival is not affected.

## The search for an order

When an outage ended, 9 to 13 edits and five or six restores were answered within milliseconds, and the first edit to be answered was the one that stood.
The search tried every subset of the others before it. Pruning orders in which a needed value is sure to be replaced did not help by itself.
With it, a second search that takes as many answers as it can finds all three orders. It runs only if the first gives up, and giving up is still a failure.

## A rebuild that did nothing

Seed 100643 failed in a later run. Eight of nine keepers lost their disks and founded a ledger within 0.2 s. A second later, `rebuild` asked the survivor for a confirmed read.
The new ledger answered from the old keepers' addresses, so nothing was rebuilt. The survivor's ledger then outranked it, and had no quorum.
A rebuild now counts a read only if it has the survivor's newest entry. The seed then passes.

Other requests took such an answer too. [Emptied keepers](../emptied-keepers.md) has that fix.

## A repeat that gave another reason

In seed 303673 a release by filter left a mark as `unconfirmed`, and its repeat called the mark `changed`. The ledger remembered only that the mark was left, and the gateway worked the reason out anew.
The reason is now part of the ledger's answer. The seed has the same history through that point, and passes. `LostCopies.ThatComeBackDoNotChangeWhyARepeatedReleaseLeftTheirMark` failed before.

## An answer from half a snapshot

In seed 306228 an edit was refused for the value that its maker had just been shown. The gateway had begun a snapshot while it looked for the mark, and showed a new edit beside the version from before.
Such an answer is no longer confirmed. The seed has the same history up to that answer, and passes. It has no test of its own.

## A blank copy that joined the set-up

In seed 306374 a gateway waits for a deleted clone. That was a copy of a folder which had no mark and had heard of no ledger. It started as a new recorder 13 s before the set-up ended, since the only gateway had been down.
An empty folder would have joined then too, since [a drill that starts during the set-up is part of it](../admission.md#what-no-design-ends). And a gateway must wait for a silent member. So the check asked for more than the design gives. It was eased, and the manual now says that a gateway ends the set-up.

It now allows that wait only if an autopsy of the folder found it blank, and a chosen entry admitted its address by the set-up's end. It then gives the recorder up, and every gateway must forget it.
The seed has the same history, and passes. No clone may take a mark or vote, as before, though such a one can.
So seed 420432 fails: the ledger had no quorum to end the set-up for over 30 s, and a blank copy took marks. Once it was deleted, a refusal took 3 s.

What stays open is that only a gateway ends the set-up at the first mark. Recorders could, but that would shut out a gateway that starts late, and would still take seconds and a quorum. It was not tried, and `test_open_bugs.py` has it.

## Later runs

| Code | Seeds | Failed |
|---|--:|---|
| With the fixes to servers in the first three rows | 1,640 | 100643, above. The search gave up in 101361, and the second search finds its order |
| e5262dd7 | 667 | In 200573 a gateway waits for a destroyed disk, and no other check fails. As in 20320, [it is right to wait](recorders-left-unasked.md) |
| With the fix for emptied keepers, from seed 300000 | 2,212 | None |
| With one more check, from 303000 | 1,057 | 303673, above |
| With its fix, from 306000 | 1,599 | 306228 and 306374, above |
| With gateways' notes, from 400000 | 400 | None |
| With disputes, from 410000 | 800 | None |
| efba8315, from 420000 | 2,860 | 420240, in which [two keepers both went back](two-keepers-both-go-back.md), and 420432, above. Neither was mended |

A seed takes about 5 s of a core, and 10,000 were not run. Since 400000, gateways keep a note in two seeds of three.

## The last runs

| Code | First seed | Plain | `--changes` | `--races` | `--old` | `--bins` | In all | Failed |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 7ebe07a2, built before its last rebase | 900000 | 448 | 420 | 160 | 160 | 64 | 1,252 | 0 |
| ab0a11e7, likewise | 910000 | 322 | 294 | 120 | 115 | 46 | 897 | 0 |
| 922b12c0, likewise | 920000 | 350 | 336 | 135 | 130 | 52 | 1,003 | 0 |

Each was to have 2,000 seeds. The first two were stopped for a further fix, and the last for lack of time. Batches that were under way are not counted.
Earlier, seeds 21 and 67 of `--bins` [found a fault](full-zone-stops-repair.md).

A further run at c101d288 met seed 4445092 of `--old`, which [was mended later](emptied-gateway-lists-purged-mark.md).

Seed 700334 of `--changes` passes at 164f8930 and with the first code above. That shows nothing of its cause: it failed in [a build from the middle of other work](../thinning-the-bin.md#seeds), which was not at hand.
What is left of seed 420432 is [K3](what-no-server-can-know.md).

**Test.** `LateChanges.AnEditThatWaitedForAQuorumIsNotPutBeforeAnOlderOne` and the one after it, `Judge.TakesWideningsWhenItIsFull`, `Widening.WhoseHoldersAreUnheardMakesItsMarkShortAtOnce`,
`Fencing.ACopyOfABlankFolderIsANewRecorderAndJoinsOnlyDuringTheSetUp`, `Linearizability.FindsWhichOfManyOverlappingWritesCameLast` and `Membership.ARebuildIsNotPutOffByALedgerThatEmptiedKeepersHaveJustFounded`.
