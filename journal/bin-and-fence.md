# What a recorder does about the ledger

## Hearing of releases

A recorder must free its share as soon as a mark is released, with no gateway, and its work must not grow
with the fleet. These were argued, and only the last was built:

| Option | Why not |
|---|---|
| Every recorder follows every entry | Its work grows with the fleet |
| The ledger lists each mark's holders | Every repair would need a quorum |
| Gateways tell the holders | An old disk would learn nothing while they are down |
| A recorder tells one keeper what it holds, and waits there | Chosen. It lists its marks again when that keeper fails |

Beside a ledger of a million marks, an empty recorder that is no keeper had 2 MB of its own memory.

## How large the bin is

A fixed part of the budget would purge most of a mistaken release of everything at once, which is just
when an undo is wanted. So the bin also has whatever marks leave of their share. Only new copies crowd it.

With the largest `mark_share` there is nothing beside the share. A press then waits for a purge, which is
one entry, and without a quorum it is refused. The recorder never empties the bin by itself, since the
mark may have been restored out of its hearing.

The bin is not on the recorder's disk. Any one keeper tells it again after a restart, and until then the
share only looks fuller than it is.

## Who may join

`tests/model/joining.pml` passes in 8,256 states, and fails without the fence, or if a restarted recorder
need not catch up. It also fails if an empty recorder joins and is deleted undrained, *and* two other disks
are lost. That is three lost disks.

Admitting each recorder by hand would make that one more deliberate step, and would break every existing
way to set a cluster up or add to it. It would not end it: an admitted recorder can be deleted too. So empty
recorders join by themselves, and only a folder that has been in a cluster is fenced. At first a folder with
no marks counted as empty. The simulation showed such a backup taking live marks and a seat.

A fenced recorder goes by another id. Gateways and rosters then need no idea of two machines with one name,
and the old check that compared uptimes and gateways' spellings is gone, with its four bugs.

## What no design ends

**A gateway that is started with the live settings is a live gateway.** It has no folder, and is the same in
every byte as one that is added for capacity. A release through it is a real release. Unless it is a purge, that now destroys
nothing: the mark is in the bin, with the name of whoever released it.

**A recorder cannot tell "I was drained or moved" from "the keepers are down",** and F8 must go on in the
second case. After a restart it refuses marks if it reaches nobody at all. If it reaches only servers that
are cut off from every keeper, it takes them, and they move off it once it hears. To delete its folder
before then is one lost disk.

## A second reading

A model that built neither joining nor the fence read these arguments.

**Joining: it agrees with the choice, and not with all of the reason.** Today's steps for adding a recorder must keep working, and a drill's empty recorder
takes just those steps, so nothing can tell them apart. But the model did fail, and the plan was to require admission if it did. Admission would end the accident,
since nobody admits a drill's recorder. "Three lost disks" also understates it: three empty recorders of one drill can get all of a new mark's copies, and are
deleted together. So this is an open fault, with the failing test `Fencing.DISABLED_ADrillsEmptyRecordersWithTheLiveSettingsTakeNoLiveMark`.

**The gateway: it agrees** that only admitting gateways by hand could tell. But "destroys nothing" is too strong: `release --now` through it purges, and so does a release that nobody notices for a week.

Both were then ended by [admission](admission.md), and the bin is now [on the recorder's disk](what-outlives-the-ledger.md#the-bin-after-a-recorder-restarts).
