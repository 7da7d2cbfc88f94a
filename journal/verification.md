# Holders order verification

## The problem

In 0.3.0 each of three gateways dealt every unproved mark to a worker, which found it by a look-up, asked a gateway for its edits, fetched it from three strangers and stored the proof through a gateway.
That was 55 calls and 8 new connections for a mark. A failure was dealt again at once. On 1,000 machines, 17,052 marks were verified and 40,935 attempts failed, and the load of those attempts was a cause of the failures.
Every worker also called every gateway and up to 32 seeds.

## Who knows that a mark lacks a proof

Proofs are in the ledger, and a holder stores none.

| Option | Why not, or why |
|---|---|
| The holder notes it when the mark is saved, and stores a flag | A new stored field. It would miss widenings, void proofs, a ledger that has lost proofs, and the backlog of an upgrade |
| Keepers tell holders, as they do of releases | A keeper does not know which holders are up, so all three would verify, or they would need timers and a protocol among themselves |
| **A gateway's reply to a report names them** | The index knows all of that already. It costs no call, and the gateway keeps no offers or timers |

Only the last was built. Its price is that nothing is verified while no gateway runs, as before.

My first version named a mark as soon as one holder had reported it. Through delegates the three reports arrive up to a second apart, so "the first holder" changed, and 480 marks took 782 plays. A mark that lacks reports now waits up to 5 s for them, and 480 marks take 480.

A model tester then cut the only worker off from a third of the recorders, and 5 marks of 183 were never verified: their first holder was up, so no other was asked. A holder now says when it reaches no worker, and comes last.

## Finding the machine's recorder

The ring is by address, so a machine's name leads nowhere. To guess the port would call whatever listens there, and a shared folder may not be shared. But a gateway sees both the worker's and the recorder's machine in reports.
So a seed sends a new worker to any recorder, whose next report brings back the right one. In the simulation at 1,000 machines, 98% of the workers were with their own recorder 4 s after the start.

## News of idle workers

At first it went only from recorder to recorder, 16 workers every 2 s. Among 1,000, with 50 idle, a recorder then knew 40 to 104 workers, of which 12 to 33 were idle, and the news was 14.6 s old on average.
That serves with no gateway. Gateways now add a dozen to each reply, from the 64 quickest and 64 others. A recorder then knows 40 to 48 of the 50 idle ones, among 124 to 151.
The average age fell only to 12 s, since old news is kept for 20 s, so callers must still probe.

## What it gained

| | 0.3.0 | Now |
|---|--:|--:|
| Verified a second, simulation of 1,000 machines, 10,000 waiting, 5 s a play | | 116 |
| The same with 50,000, all saved within 10 s | | 129 |
| 300 real recorders and workers on one computer | 9 | 125, and none failed |
| On 1,000 real machines | about 25 | Not run |
| Plays for 5,343 marks on 100 real machines, through nine faults | | 5,343, and none failed |
| Calls that leave the holder's machine, for a mark | 55 | None, but a share of a report and of one change |

The run with 50,000 broke other budgets. Announcing 5,000 marks a second to their registrars overflowed machines' queues for half a minute, at 420 packets a second each. Searches then took 2.1 s at the worst, and 4 of 300 look-ups failed.
Every mark was listed at the end.

With proofs and enrolments gathered for a fifth of a second, each gateway sent the leader 12 changes a second, and the leader had 1,473 packets a second. A large fleet now gathers them for a second.
