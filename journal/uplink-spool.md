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
