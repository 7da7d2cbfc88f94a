# Holds that name ranges

## The problem

A bot that pressed 15 times a second in a 1 MB room took its uplink to a whole core in under four minutes. Each press cut a run of the log, and each hold listed every run: back to a base for a window,
and ten minutes more for a lead-up. So a press's processor time, bytes and disk all grew with the presses before it. Rule 45 asks for a constant cost, of 3 ms in all.

## Options

None of the rejected ones was built.

| Option | Outcome |
|---|---|
| A press waits for the next regular run | It did so in a backlog already. That is up to a second for every press |
| **A press holds a private tail, and cuts nothing** | Chosen. Readers already took overlapping runs, for hangs. It costs half a run of bytes |
| Only that | A lead-up would still list 720 runs, which is 30 kB on three disks for each press |
| A chain of links, one for each run, and a hold that names its last | Every maker would have to know the chain's origin, and a repair or an older room's hold does not. It also needs a new kind of entry with its own sync, scrub and share |
| Recorders pin intervals of the session's history | That history is evictable and unsynced, and one step may have two runs. It would tie rule 10 to eviction |
| **Lists of 32 s of pieces, as ordinary objects that a hold names by hash** | Chosen. Any party gets the same lists from the hold alone, so a recorder shortens what 0.3.0 or a repair sends it. Syncing, scrubbing and the share needed no change |

So a hold has one hash for each range, where the rule spoke of one chain. A range is a new kind of piece, because 0.3.0 refuses those. It would have ignored a new field, and said "held" of nothing.

A copy still pins each object by itself, at 4 bytes each. That keeps `own_bytes`, the bin and purges as they were.

## What it gains

One run each on a shared computer at a load of about 50, so processor times are high. The tail and the ranges were not timed apart. The percentages include what a room with no presses costs.

| 15 presses a second, at an age of | 2 minutes, before | 4 minutes, before | 2 minutes | 5 minutes | 15 minutes |
|---|--:|--:|--:|--:|--:|
| Acknowledgement, median and p99, ms | 38, 109 | 382, 944 | 4, 11 | 5, 14 | 6, 24 |
| The uplink, of a core | 65% | 87% | 7% | 8% | 12% |
| One recorder | 17% | 23% | 4% | 5% | 7% |
| Its disk for each press, kB | 93 | 119 | 11 | 12 | 12 |

What growth is left follows the room's age, and ends at about 14 minutes, when a lead-up is whole. The uplink still drafts that from all its runs before it shortens it.

## What stands in the way of 3 ms

With 100 rooms and 250 presses a second, uplinks, recorders and gateways took 3.6 cores, which is 14 ms for each press. The profile is flat: no function by itself has a tenth, and a quarter is `malloc` and `free`.
A press makes four or five holds on three recorders. That comes to about 0.35 ms at each end for each call, with its TLS, wake-ups, write and sync.

So 3 ms needs about a quarter of the calls. The aftermath, the lead-up and the clients' pieces could go in one, and a room's presses of one moment in one more. A game that plays its whole lead-in in 100 ms needs no shortcut either.

## What is at risk

One rotten list takes, at the next restart, every copy on that disk which names it. That is like a rotten base, except that those copies are gone and not damaged, so repair must send them whole. While the recorder runs, it writes the list again from memory.

## A census of a press

With 40 small rooms, 100 presses a second, nine recorders and three gateways, a press took 21 ms on a shared computer at a load of 23: 13 at recorders, 5.5 in its uplink and 2.8 at gateways.
It made 17 calls for its five holds, 11 reports to gateways and 4 calls of the ledger. No function has a tenth, and a call costs about 0.3 ms at each end because every process wakes with cold caches.

A recorder that has sent a gateway 100 reports in a row now sends it eight a second. That cut the gateways' time from 408 ms a second to 157 in two runs at a load of about 40, and the whole by about a seventh.
**3 ms is out of this design's reach.** It allows five calls, and the window and its enrolment take those. The next steps would be one call for the three last holds, and no shortcut for a game that catches up in less time than one costs.

## A second profile

The same 40 rooms and 100 presses a second, at a load of about 150, took 15.3 ms a press: 10.3 at recorders, 3.1 in uplinks and 1.8 at gateways. That includes what they use with no presses. Nothing was changed for it.

| Of the recorders' time | Part |
|---|--:|
| Taking a hold into the store, with its write | 24% |
| `malloc` and `free`, in all callers | 19% |
| Sending, with TLS | 12% |
| The threads that sync and read | 10% |
| Parsing | 9% |
| Waiting in `epoll_wait` | 8% |

Three runs side by side tried glibc's settings. Recorders took 11.2 ms a press as they are, 10.7 without fast bins, and 10.0 with 2,000 blocks of each size in the thread's cache. The last can be set only in the environment, and neither was taken.
So no local change gives more than a tenth. A hold comes to about 2.7 ms on its three recorders and its uplink, so the window alone nearly uses up the 3.
