# A gateway that knows what it does not know

## The problem

A gateway is a cache with no consensus behind it, and rule 15 forbids it to call a mark unknown just
because it has not heard of it. That is easy for a recorder that has gone silent, and hard for one that
the gateway has never heard at all.

## Knowing who is missing

The first version (844c5b6) kept a roster of recorders in a file, and compared it with its peers'. The
simulation broke it in 2 of 600 seeds: wipe the gateway while a mark's holders are down and its peer is out
of reach, and it says "there is no mark". A third seed had it say "lost" while repair had put a copy on a
recorder that it had not heard since.

| Option | Why not |
|---|---|
| A count of the fleet on every recorder | New recorders mask missing ones, and gateways that disagree rewrite it on every disk |
| The whole roster on every recorder | Grows with the square of the fleet |
| A membership fact for each recorder, repaired like any other | Its three copies may be on the very recorders that are missing |

These three were reasoned about, not built. What was built (d8b811a) has each recorder keep the names of
the next three by id. They form a ring, so any part of the fleet names someone outside it, at a constant
cost for each recorder. The file went (564e715). One more seed then showed an empty gateway that knew of
only one zone, so a recorder also names one neighbour in each other zone (e1e61bb). With that, and the
uplink remembering zones, seeds 0 to 999 passed.

"There is no mark" also waits for two reports from every recorder, since the first may have been written
before the question. That costs a mistyped id up to 2 s, and a right one nothing.

## A release that came back

A new gateway that heard only a recorder which had missed a release showed the mark again. The three with the tombstone
could be any three, so strictly nothing can be shown while three machines are unheard.

| Option | Why not |
|---|---|
| Show nothing whenever three machines are silent | A large fleet nearly always has three |
| Believe a majority of a mark's holders | Repair soon makes a majority of the one stale copy. It cannot wait, since the mark may be real |
| Keep each tombstone on fixed witnesses, and ask those | A release would fail while they were down, and old tombstones are elsewhere |
| Keep tombstones on the gateway's disk | A gateway may be wiped or new |

These were reasoned about, not built. What was built (93a916a) withholds a mark only from a gateway that has not yet heard
enough since it started. Beyond 40 machines "enough" is nine tenths, which leaves a small risk in place of an outage.
Three ways round it were wrong at first, and the simulation found each with a fault that hides a release on purpose:

- Three neighbours were too few to know the size of the cluster once one had an empty disk. There are now five (b3e861c).
- A peer vouched for a recorder whose listing here was older than the peer's (3f6ad6d).
- A peer that had seen only a mark's follow-up holds vouched for their recorder, and so for the mark. We first blamed the rule
  for new marks, which such a hold could also have fooled, and the seed went on failing.

A fourth took 10,000 seeds to find (seed 4684). A window that came after its recorder's listing counted as new. But a listing is
sent again unchanged until it is answered, so the next report can bring marks made and released before the gateway started.
A window is now new only from the third report. The price is that a mark made just before the second is withheld like an old one.

A gateway that ran throughout had the same hole, and now asks its peers for their releases. One that reaches no
peer still shows the mark, and one that restarts with all the others still withholds. Neither can be cured by more
messages: three machines that are silent with a tombstone look exactly like three that are silent without. To show
a released mark gives right bytes late, and to withhold a real one stops work, so a running gateway shows. A withheld
mark's refusal names its session and steps, which need no word on releases.

## Under 2,500 recorders

`gateway-bench` first shared a few plain connections among its fakes and timed requests only at rest. With a TLS connection for each
machine, and a mark being located throughout, it showed this at a load of about 60:

| Phase | Gateway's CPU at bb0f97f | At 7d4d0b3 | Locating, median and p99 at bb0f97f | At 7d4d0b3 |
|---|---|---|---|---|
| The index is rebuilt | 8.7 s | 4.8 s | | |
| A third of the recorders list again | 4.7 s | 1.4 s | 1,441 and 1,788 ms | 26 and 401 ms |
| 10,000 rooms are placed on full shares | 47 s | 11 s | 215 and 3,095 ms | 4 and 258 ms |

Listings were heard in the order of their arrival, ahead of any request. A third of the time went to `malloc`, for messages whose
pieces lay scattered through the index; each is now parsed into the last one's memory. And a room whose map's recorders were full
had the whole fleet ranked for it, which did grow with the square.

One turn of the loop between two listings proved too little: with 1,000 recorders, and so larger listings, the median was 557 ms again.
A turn takes only 64 events from the network. Listings now leave a third of the time free, which gave 4 ms, and 26 to 33 ms at p99.

## What is in the index

A hold lists 160 or more objects of 32 bytes each. At 50,000 marks with several holds each, that would be
about a gigabyte in every gateway, and three times that to rebuild it. So inventories leave the pieces out,
and a look-up asks the holders for them: one more round trip, to all of them at once, of which the first
whole answer is used.

Search is a scan. Looking through 50,000 marks for three words took 26 ms on a busy machine, against a
target of 100 ms, so no full-text index was tried: it would be a second copy to keep in step.

## Repair by three gateways

Every gateway makes the same plan, so that two of them make one copy. The guess was that identical orders
would cost little. With 5,512 marks to repair after one of five recorders was killed, one gateway alone gave
4,588 orders: the recorders were doing the work about two and a half times. Now each gateway takes equally
urgent marks in a random order of its own, and has usually heard of the others' work before it gets there.
For 6,488 marks, each of the three gave about 2,700. No message between gateways was needed.

The rate rose only from 210 to 260 marks a second. Letting a recorder copy 64 holds at once, not 4, gave 330
on disk and no more in memory, with the two busiest recorders near the limit of their cores. So the limit is
their work for each hold, and that change was not kept. These rooms had a press at every step, which gives a
hold far more runs of log than a real one has. [repair.md](repair.md) has what came of it later.

On a badly overloaded machine, the benchmark's gateway gave up on hundreds of recorders and ordered their
copies replaced. The first guess was that it took its own stall for their silence. It would have, and no
longer does. But the cause here was the benchmark: its fake recorders shared an address, so each one that was
3 s late looked like a replaced disk. The profile of that run also showed most of the time going to walks
down ordered maps, so marks and sessions are now found through hash tables.
