# Disks that are too small for their rooms

## The problem

`bench/workloads/small-disks.toml` has no fault, and failed two gates. Each recorder has 20 rooms whose bases are 20 MB and share little. A live session could not give up its newest
base that was 40 s old, nor any after it. With waypoints and marks, that filled the disk. The recorder then refused streams, their uplinks sent whole bases to other full
recorders, and the log got gaps. Presses found no room on the disk, and were told `share_full`.

## Options

Only the last was built.

- **Reserve part of the disk for the log.** No part suits both rooms that read files and rooms that rewrite their worlds, and presses would still be refused.
- **Refuse a base with an error.** A running uplink of the last release takes any error for a failed recorder, and moves on, which is the storm itself.
- **Send fewer checkpoints whenever history is short.** A recorder is meant to be full, so that would also slow restores on disks that are large enough.
- **Pass over a base in silence, and let the log and marks evict live bases.** To an uplink that is an eviction, which it already survives: a press brings what its recorder lacks.

Rooms hear that their recorder is tight, stop waypoints, and put bases off for up to eight minutes. Their marks then also share one base. A base is not put off once the log since the last is
the larger, since only a new base lets that log go.

Reading the code showed a second fault. Waypoints are stored as bases, so eviction could take the very base that the next press would name. An uplink now says which that is.

One run each, on a 32-core virtual Xeon that was busy with other work, with the data in memory:

| | ff0cc037 | Now |
|---|--:|--:|
| Presses saved, of 163 | 160 | 163 |
| Gaps that eviction does not explain | 3 | 0 |
| Bytes written, against naive | 97.6% | 28.4% |
| Recording CPU of a room | 5.4% | 2.8% |
| F8-to-rerun: median; p99, s | 0.75; never | 0.79; 1.25 |

Tick failed in both. The price is that an unmarked moment on such disks can be eight minutes from its checkpoint.

The first version evicted for a whole base as soon as it was offered. A test of races showed that a mark of old history could then never win. It now does that only if live sessions and marks nearly fill the disk.

## A session's start

A patch of another layout is played from step 0, so a mark should keep that log. A hold of it would fill the share, and holds cannot be taken back, so it would cost some later press its room.
Eviction spares it instead, within what marks leave of the share. That needs nothing of the uplink, and adds nothing to a press.

At first it did not follow a mark that was moved or imported.

| To move it | Outcome |
|---|---|
| The gateway orders a copy of the history | Rejected: repair with no gateway would need the same again, and such a copy keeps its age, so a full recorder refuses it |
| Copy it inside the order for the hold | Rejected: a start can be many times its mark, and three copies of the marks are due within 60 s |
| The recorder that copied a window sends the start afterwards, with no age | Chosen. It needs no new call, so an older recorder takes it. The source drops no spare of that session meanwhile, unless it is overfull |

Only rooms and servers may write a session's history, so an import holds the start as a lead-up. That counts in the share, as all else that is imported does.
