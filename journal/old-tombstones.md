# Tombstones on disk alone

## The problem

A tombstone is permanent, and each was in the memory of three recorders and of every gateway, and in every full listing.
A released mark cost a gateway 2.2 to 2.5 kB and a refused press 1.3 kB, which is 2 GB a day at the fleet's rate. A
search past a million of them blocked for 0.55 s.

Memory gave three things for nothing: a tombstone won over every hold, it was repaired, and anyone could be told of it.
Each now has to be had from the disks.

## On a recorder

Only the last was built. The others were ruled out by reasoning.

| Option | Why not |
|---|---|
| SQLite | It reaches the disk by itself, so the simulation could not cut its power, nor the budget count its journal |
| A hash table, changed in place | A torn page costs tombstones that were long since acknowledged. It cannot be read in order, which repair and typed prefixes need |
| Sorted files with a Bloom filter or an index in memory | A byte or so for each tombstone still grows with age |
| **Sorted files, with the page guessed from the id** | Ids are random, so there is nothing to keep in memory. The search halves after four guesses, in case they are not |

A tombstone is still first written to the ledger's reserved space, so a release costs what it did, and works on a full disk.
It is moved ten minutes later. Files are merged at a ratio of eight, not two, since every new hold looks in each.

## Winning over a copy that comes back

A holder may be away for a week, and return to gateways that have never heard of the release.

| Option | Why not |
|---|---|
| Keep tombstones where the id hashes to | Every change of the fleet would move them, and safety would rest on all agreeing about the ring |
| Ask every recorder about every mark that a gateway did not see being made | 50,000 ids to each of 1,000 recorders is 600 MB at every gateway's start |
| Ask only about marks that are short of copies | All three holders may have been away |
| **Ask only about marks that no recorder in touch holds** | Chosen |

A recorder is *in touch* if, in the last five minutes, a gateway that heard nearly everybody had no tombstone for it. It cannot
have missed one that is ten minutes old. Each times this on its own clock, and a restart ends it. So the restart of a
gateway, or of one recorder, asks nothing, and only a cold start asks about everything. Recorders whose files are shorter
than the question then send the files.

One case is left to the sweep: a room that saves a mark again, over ten minutes after its release, on three recorders that
lack the tombstone. Doubting marks by their age would catch it, but one wrong clock would then have every mark asked about.

## Repair

A gateway merges all recorders' tombstones in order of id, a page at a time, and copies those that are short. That finds every
kind of loss without being told of it, and any stale copy that the rule above let through. Naming a tombstone's other holders
in its row would be cheaper after a lost disk, but blind to rot and to an old copy of a folder.

Nothing drops a spare tombstone, so a silent recorder is waited for five minutes, not 20 s.

At first the sweep's copies were stored like new tombstones. They came back in inventories, where the usual repair saw one
copy and made more. A test counted four copies. After a lost disk, millions would have passed through the gateways' memory.
They are now marked as old.

## Measured

`age-bench` on a shared machine: one gateway and three recorders after ten million releases, refusals and ended sessions, beside a
young cluster with as many marks. Each cell is old over young, from one run. The figures in bold miss the target of a tenth.

| | Holds compacted at three quarters dead | At a ninth (4770780) |
|---|--:|--:|
| Gateway: heap in use | **1.12** | 1.09 |
| Its search of all marks; its restart | 0.95; 0.87 | 1.05; 1.00 |
| Its resident memory: under load; after a restart | **2.00**; 1.01 | **1.56; 1.11** |
| Recorder: heap in use | 0.98 | 1.00 |
| Its restart | **4.08** | **1.19**: 705 ms for 592 |
| Its resident memory: under load; after a restart | **1.56; 2.65** | **1.64; 1.59** |

We blamed the restart on the tombstones' files. A profile showed dead holds instead: each was rebuilt in full, and then ended. Compacting them sooner
writes a hold's record up to eight more times, which is small beside its objects.

What is left of the restart is probably one look in the files for each held mark, and the tables of dead objects, which stay until the disk is full.
Resident memory is the allocator's high-water mark, since the heaps in use are equal.

## Also unbounded, and now not

| What | Before | Now |
|---|---|---|
| Offers of 5,000 marks to 300 workers | 7.5 s of CPU each second: every call ranked all workers for 2,000 marks | 0.5 ms, and 39 ms once as they all arrive. A mark is dealt to its worker once |
| Gateways that are gone | Called for ever, and the 65th was ignored | Forgotten ten minutes after any gateway last named them |
| Dead records | Read at every restart until the disk filled | Compacted once they are three quarters of a segment, or a ninth for holds |

Ended sessions needed nothing. They are evicted, so a budget bounds them, and a gateway's share of them.
