# Agreeing on the ledger

## The problem

Edits, releases, drains and revocations each went to any three machines, and every reader guessed what
the silent ones might know. Most of the known ways to lose a mark came from a wrong guess. With three
of 1,000 recorders dead, edits on the page and releases by status were refused.

[A majority loses writes when one disk comes back old](no-consensus.md), so etcd and Raft were out.
With quorums that share three machines, two such disks need not be noticed. What follows are the
choices that remained. Where no number is given, an option was argued and not built.

## Choices

**Who proposes.** The first plan had any gateway run both phases of Paxos for each entry. That is two
syncs for an edit, gateways duel under load, and nothing ticks, purges or replaces a keeper while
they are down. So a keeper leads. The price is a pause when it dies.

**What an entry holds.** If it held the changes, every keeper would have to judge them to the same
bytes, also across versions in a rolling upgrade. It holds the rows that the leader's judge wrote.
Keepers and gateways then need none of the judge, and a snapshot is made of the same rows.

**Changing keepers.** Only one entry is open at a time, so entry n can simply name any keepers for
n + 1. There is no joint quorum. Batching makes up for the lack of a pipeline.

**Snapshots.** A frozen copy of a million rows would double the memory, and a fuzzy one needs the log
kept until it ends. Each page instead comes with the entries since the last, cut to the keys that the
asker has. It is always exact for some first part of the table, and can go on at another keeper.

**Storage.** A snapshot file and a log need room for two tables, on disks that are meant to be full.
The recorder's own segments have no order, so an erased row would come back. The log therefore has
files of its own, whose oldest are emptied into the newest. The rows are in memory, which makes damage
easy to mend and is the design's largest cost.

**The first entry.** Nobody knows the members of a new cluster, so no vote can make founding unique.
One recorder founds it alone and recruits in the ordinary way, and two ledgers that meet are merged.
A rebuild needs that merge anyway, for old keepers that come back.

**Three or four machines.** Their quorum is every keeper, so a replaced disk would have needed the
cluster's key. An empty recorder at the same address is no worse than an empty disk, and may vote.
One at another address may not: both sides of a split could then find stand-ins. So a dead machine
needs `tickrec drain`, as it always did.

## The model

`tests/model/keepers.pml` has two entries, two ballots, and three seats among five machines. The first
entry may replace two keepers. It passes with two bad disks in 723,449 states, and with majorities on
sound disks in 406,081. It fails without each of its six safeguards. Two of those are about snapshots:
a keeper that drops its rows must keep its promise, and also its place in the chain. Five seats with a
change of keepers were not checked. Reads and liveness are left to the simulation.

## Measured

`bench/ledger/run.py`: nine keepers as processes on one shared disk, with a million marks.

Other work kept the load of the 32 cores above 100 throughout, so these times are upper bounds.

| What | Result |
|---|---|
| Edits by one client | p50 9.6 ms, p99 28 ms |
| Edits by 64 clients with no pause | 2,200 a second, p99 64 ms |
| The slowest edit when the leader is frozen, or killed | 1.1 s |
| Enrolling the marks | 109 s |
| A keeper | 512 MB of memory, 348 MB of files |
| A dead keeper is replaced | After 20 s, of which 10 are patience |
| Meanwhile: edits; other calls to the leader | p99 35 ms; p99 11 ms |

A hold on three recorders that are all keepers, at 50 a second, took 4.0 ms at the median and 63 ms at
p99. At ff0cc037 it took 3.8 and 50 ms. Runs varied far more than that: of 20 alternating pairs, the
ledger's median was the slower in 12. It should be repeated on a quiet machine.

Among 1,000 idle recorders, each used 0.16% of a core. An earlier run of ff0cc037 gave 0.11%.

## What failed

- **Two ledgers were ranked by the dates of their founding.** The simulation wiped nine of eleven disks.
  The empty ones founded a ledger, one had a slow clock, and theirs superseded the real one. They are
  now ranked by ledger time.
- **A gap in the files' numbers was taken for a half-done removal.** A power loss can also keep the name of
  an empty spare file and lose the one before, and the whole table was then ignored. A test that crashes
  the storage about 400 times found it, and then a sync that failed just after a kill.
- **A restarted keeper took its own copy as news.** So a folder that had been moved, and woke at its old
  address, took a mark. It now asks the leader.
- **A recorder read the ledger before it served anything.** With a million marks on a crowded machine,
  that kept presses and re-runs from it for 12 s. It is now read meanwhile.
- **A gateway that was cut off from the leader alone could do nothing.** Keepers now pass requests on.
- **A dead third machine could not be drained,** since its successor could not join without a quorum.
- **After all keepers were restored from backups, a gateway went on confirming the lost entries.** It was
  ahead of the ledger, which counted as having caught up. It now takes a snapshot.

## Limits

- A majority of fast calendars among the keepers expires tokens early, until they are put right. A clock
  that only went forward would make that permanent.
- A superseded keeper has the rows that it is handing over only in memory. They are lost if every such
  keeper crashes just then. No mark is.
- Three old disks at once can fork the ledger, unnoticed.
