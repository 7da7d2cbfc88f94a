# Rooms stay with their recorders, and do not crowd

## The problem

In one run on 1,000 machines, 4,000 rooms left a "slow disk" 8,708 times, though disks were hardly waited for. They saw a recorder fail 3,412 times, where faults explain about 900.
Each move cost a base, which made more recorders late. One recorder wrote 116 MB/s, where the median was 2.

## Moves

| A room used to move when | Now |
|---|---|
| Three syncs took 100 ms, by the recorder's loop | The syncing thread times them, less its wait for a core, and less the time to write what was just given to the disk |
| A press had asked a fourth recorder | The press goes on as before. The stream stays |
| Any call failed, also as "too busy" or by a timeout | Only a refusal moves it at once |
| A delivery took 2 s | The detector must find the recorder silent. One that answers is left after 5 or 30 s, and at most one a minute |

A run on 100 such machines, before these changes, showed when it happens. 79 rooms left five recorders, nearly all within seconds of the start or of a fault, when those took many bases at once.
Most of the syncs had taken 100 to 220 ms. One wrong verdict moves all of a recorder's rooms, which is 4% of that fleet's. So a disk under 250 ms must now stay slow for 20 s, and a sync on a full core counts for nothing.
Whether that is enough on a real fleet has not been measured.

In the simulation of 300 machines and 1,200 rooms, 7 left a healthy recorder, through a burst, crashes and a partition. On one busy computer, `failover.toml` acknowledged presses at a fault in 290 ms at p99. Each is one run.

Dead and silent recorders are outside the limit of one a minute. With it, a second failure would leave history on two machines for a minute, and each press would pay for a base.

## Placement

The cause of the hot recorder was shown in the simulation. When hops timed out, a placer gave the best busy answer that it had. That was the same for every room of a map, and nobody counted it.
These are the streams on the busiest recorder, in `directory_test.cpp`, with each change switched off in a scratch copy.

| | Hops time out: 1,200 rooms, 300 recorders | 40 of 100 refuse data, with up to 100 ms each way: three runs |
|---|--:|--:|
| The average | 12 | 20 |
| None of the changes | 360 | 35, 87, 94, and in each a room got no placement |
| Only: fall back to the least loaded of eight from afar | 20 | 34, 39, 32 |
| Only: a recorder limits its streams | 32, but 7,597 refusals, and most rooms used up their eight | Not run with these seeds |
| Afar, and closed recorders do not count among the eight | 20 | 39, 36, 34 |
| **All** | **20** | **35, 32, 34** |

"None" already has the shorter time for a placement, 0.9 s in place of 3, which rooms never waited for. On a quick network, not counting the closed took the busiest from 27 to 23 or 25.

We also raised the number of streams at which a recorder is busy, by the part of the fleet that is closed. It seemed only fair, and gave 50: loads are stale in a burst, so
every placer overshoots, and a higher mark only adds to that.

The limit is relative, and soft. A fixed one would leave rooms unrecorded in a fleet of large machines. It needs no new field, so a room of 0.3.0 is at worst 2 s late.

## The gateway's placer

Gateways had a second placer, with its own lists for each map, for callers that reach no recorder. It is gone, with its benchmark: bddffc7f has both, and [placement.md](placement.md) its figures.
A gateway now draws recorders by chance, through the recorders' own `choose_recorders`. An import, or a room whose known recorders are all down, no longer lands beside its map.
