# What an uplink leaves for the next one

## The problem

An uplink may be killed between any two instructions. No action may be lost or repeated. Worse, a
restarted uplink that withdraws a hold which the last one had acknowledged loses a mark; a model of
the first design did exactly that.

## Options

These were settled by reasoning, not measured.

| Keep the state in | Why not |
|---|---|
| The room's ring alone, and ask the recorders what they have | A room that is cut off has nobody to ask, and the ring would need ten minutes of uncompressed log |
| SQLite or files on the room's disk | A game server may have no writable disk, and nothing needs to outlive the machine. Files also outlive the room, and need cleaning up |
| **A memory file that the room holds open** | Chosen. The kernel frees it when both processes are gone |

The spool is a map whose every change is one 64-byte write, after the value is in place. It is built
on `os::File`, so the simulation runs the same code. It holds the base's objects too, half a world
for the reference room, since otherwise a recorder that failed after an uplink's crash could not be
replaced without the others' help.

## The rule that it keeps

A hold is written to the spool before any recorder hears of it. "Acknowledged" or "withdrawn" is
written before anyone is told. An attempt with neither is undecided, so the next uplink repeats the
same hold, which is harmless. It never withdraws something that it merely does not remember.

Being cut off is not a decision either. One hold is tried for as long as it takes, where a fresh id
for each try would leave a trail of half-made holds to withdraw.

## One way of working

Recording to a folder could have been a second path through the uplink. It is instead a network with
one recorder on it (`uplink::Folder`), so crash recovery, marks and shedding are the same code.

## Whose buffer gives way

Screenshots and checkpoints had a buffer each, and only waiting screenshots were dropped before a checkpoint. With one recorder up
none wait, so [the audit](audit.md#findings) saw shortcuts dropped while every screenshot was stored. We first took its check for too
strict, since those screenshots cost the shortcuts nothing. But no check as strict could be written, and screenshots are meant to go first.

| Option | Verdict |
|---|---|
| Drop screenshots as the checkpoints' buffer nears its limit | Not built: it frees nothing for them |
| Count screenshots within that limit | Not built: checkpoints would be dropped sooner |
| **Let checkpoints overflow into the screenshots' 16 MiB** (befccdb) | The same memory in all. With two of three recorders killed, one run each, 26 checkpoints and 1 screenshot dropped became 14 and 22 |

The price is routine screenshots that the one recorder could have taken.

## The first world was in no spool

Four copies of the test suite at once made a press just after an uplink's crash fail in 4 of 7 runs, with "no checkpoint at or before step 0".
The room offers its first world in the tray, and the uplink emptied the tray as it started. Until that world was compressed, it was then only in the uplink's own
memory. With a 40 MB world and a kill just after the start, 19 of 24 tries failed. The simulation had missed it because its fake room kept every checkpoint
through a crash, and the audit because it kills uplinks after a press has been made.

| Option | |
|---|---|
| Spool the raw world at once | A copy of the world for each room, when a machine is busiest |
| A shared area of its own for the first world | A new layout for the link, for the same memory as the tray |
| **Leave the tray full until the base is spooled** | No later checkpoint until then. But one thread does both, so none was made while a base was packed anyway |

Afterwards none of 24 failed. A base that follows a gap [is kept in the same way](bugs/crash-loses-base-after-gap.md).
