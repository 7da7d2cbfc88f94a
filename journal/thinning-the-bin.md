# Room for repair beside a full bin

## The problem

Only a person, the seven days or a new mark may purge a mark. But a bin may fill all that live marks leave of their share, on every recorder alike.
After a recorder died, 17 of 39 live marks then [found no room](bugs/bin-blocks-repair.md) for a third copy. With no quorum, [F8 found none](bugs/full-bin-refuses-f8.md) either.

## Options

Only the last was built. The figures of the others are worked out, for the case's five recorders of 64 MB with `mark_share` 0.8.

| Option | Why not |
|---|---|
| Let repair purge, as 0.2.0 did | A released mark then lasted seconds, with no new mark made |
| Let repair use the slack above `live_target` | That is 6% of a budget, or 15 MB on the four survivors, and a dead recorder's marks took 24 MB. Live rooms need it for their next F8 |
| Keep room for repair free of the bin | New marks would purge sooner all the time, and two losses need twice as much |
| Have gateways order drops of released marks | Repair and F8 must work with no gateway |
| **Each recorder gives up its own copies of released marks** | Chosen. It frees a third of a bin, needs no ledger, and destroys no mark |

## How it stays safe

A drop uses the handshake of spare copies, now in `Leaving`. A copy is marked as leaving before the others are asked, and a leaving copy is confirmed to nobody. So the last one stays, however many recorders thin at once.
Marks that keep two copies go before those that keep one. A holder that has heard of an undo says so, and the drop is off.
The repair of a released mark takes nothing from the bin, or two of them would push each other out for ever. The exception is a copy whose only holder is being drained.

## What the simulation found

`tickrec-simulate --bins` fills every disk with released marks. In its seed 2 the bin and the ledger together left rooms no space, so recorders refused streams, and gateways send no repairs to such a one. No repair came to thin the bin.
Now a bin's room leaves out the ledger's files even at the largest share, and a recorder that must refuse a stream thins what its bin has too much.
The seed then still had one mark in two zones of three, as the third zone's only recorder had no room for three live rooms. Rule 8 allows that, so this scenario came to ask for two zones, where the others ask for three.

A model that wrote neither has read that change, and the one to `Bin.RepairTakesItsThirdCopiesButNeverItsSecond`.

- **The scenario had been eased too far.** It would have passed a repair that never tried a third zone. It now asks for three, unless each recorder of some zone has refused a repair or all new data in the last 20 s.
  A version that excused only the missing zone failed in seed 21: gateways aim at as many zones as take data, so a full zone that has a copy lowers the aim too.
- **The test is as strict as the one it replaced.** It asks for exactly two copies of every mark after racing repairs, so both too much thinning and too little fail it.

## What it costs

While disks are full, a released mark may be on two machines, or on one if a live room needed the space. If every holder has missed an undo, a restored mark can be thinned too, and is copied again when there is room.
At first repair too thinned down to one copy, which [lost marks after an undo](bugs/undone-marks-stay-on-one-disk.md).

## Seeds

A build from the middle of this work passed 700 new seeds of the plain scenario, and 419 of 420 with `--changes`. In seed 700334 a mark was called held with a shrunken window, after seven of eight disks were destroyed and the ledger was rebuilt.
That build let gateways write lost widenings off by the order of a mark's row, which was dropped for [another fix](bugs/recovered-mark-unusable-after-lost-widening.md). That is the likely cause, but it was not shown: without it the seed passes, and its history differs from the disaster on.
The final code passed 32 more seeds with `--changes`, and 6 with `--bins`. Each of the two mutants of `--bins` fails in its seed 2.
