# Heavy rooms' presses on 100 machines

## The questions

One computer cannot answer these. Its pinned cores share a kernel and a disk, and its network costs them almost nothing, where a separate one-core machine spends 7 ns on each byte.

1. With a worker on every machine, on spare time only, do live rooms still keep their pace, and does the scheduler place re-runs as well as the load driver did?
2. What do split windows, smaller fetches and holds before bulk traffic each gain there?
3. Where does the time of the slowest presses go?

The targets for `playtest-30s.toml` are set for 100 machines, which is also the fewest that have more than one room of each heavy kind.

## The runs

One run each, with `--scale 0.1`. The first two had the same machines, and the third had others, whose G was 4 to 10% longer. The second is 3144dc25 with changes for quick acknowledgements, which the third lacks.
Each build had its own driver. The later ones also verify every mark, and re-run some a second time. Pairs are the median and p99, of ordinary presses.

| | ff0cc037 | First try | 96d3a2d1 |
|---|--:|--:|--:|
| Light rooms: F8-to-rerun, s | 2.5, 4.9 | 1.9, 23 | 1.5, 4.2 |
| Scattered | 6.5, 11.7 | 29, 88 | 5.9, 9.8 |
| Sweeps, ten presses | 7.0, 9.5 | 6.8, 26 | 6.4, 9.1 |
| Scattered, patched | 34, 76 | 14, 94 | 7.3, 20 |
| Acknowledgement's p99, s: light; scattered | 0.73; 0.82 | 1.48; 1.62 | 1.58; 1.04 |
| Late steps, of 2.85 million | 9,014 | 30,928 | 24,403 |
| Recording CPU, %: light; scattered; sweep | 1.2; 5.4; 4.7 | 1.6; 11.2; 6.1 | 1.6; 7.5; 8.6 |
| Failed gates | None | Tick, Recovers | Tick |

Every re-run was exact, and no mark was lost.

**The first try collapsed.** A scattered room's split points were 44 MB a press, and came late. Up to eight pieces then each fetched a whole world from the same three holders, and played from an earlier checkpoint, which made the next press later still. One computer had shown only gains.
A later piece now gives up where it would have to catch up, a world that is dear to fetch gets one or two pieces, and a room sends no points that are dear.

So heavy rooms are hardly split at all, and miss their target. Recording costs more than it did, and acknowledgements are slower. We have not traced either. The tick thread slept for up to 1.6 ms, where it never had.
These runs do not answer the second question, since each had many changes.

## After the mending

Do [the changes to recording](what-recording-came-to-cost.md) and [to placement](fleet-with-placed-reruns.md) bring the costs back? One computer did not show most of the rise, so it cannot say.

Mostly. One more run, of a8a6b5c4 on 100 other machines, kept every gate, and [the page of earlier figures](earlier-figures.md#heavy-rooms-of-020) has it. Against ff0cc037's column above:

- The median press is a fifth to a half quicker in each kind of room. The p99 is hardly better, and the worst of the sweeps' ten presses took 12.5 s, against 9.5.
- Acknowledgements take less than half as long at p99, and the tick thread no longer sleeps.
- Recording takes 1.6, 5.2 and 5.1% of a core. So light rooms still cost a third more, and sweeps a little more.
- 16,679 steps were late, against 9,014.
