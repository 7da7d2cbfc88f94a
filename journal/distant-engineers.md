# A re-run from 80 ms away

## The problem

A cold re-run from 80 ms away took 20 round trips longer than one nearby. Six found the mark: TCP, TLS and a question, first to any recorder and then to the holders.
The rest was TCP's slow start, and then a round trip for each chunk that the game asked for. A request counted as overdue after 50 ms, so from afar many were also made twice.

## What was tried

The link was a pair of tun devices with 40 ms each way, an MTU of 1,500, BBR and no cap. Each figure is the median of five re-runs of a reference room on four cores of a shared computer.

| | Near, s | Far, s | Round trips added |
|---|--:|--:|--:|
| 7b1a10a0 | 0.67 | 2.23 | 19.6 |
| [Step 0 made again](remaking-step-0.md), a [split window](split-points.md), and four connections to each holder | 0.37 | 1.82 | 18.2 |
| Split points in the first fetch, a compressed list of holds, eight connections, and step 0 made meanwhile | 0.34 | 1.28 | 11.7 |
| Smaller requests, and step 0's memory found before the build has come | 0.36 | 1.25 | 11.2 |

The second row gained few round trips, since the split points began a slow start of their own, and their holder's longer answer missed the look-up. The changes within a row were not timed apart.

| Far: s, and round trips added | Drifting | Loads its map from a file |
|---|--:|--:|
| 7b1a10a0 | 2.41; 21 | 2.32; 21 |
| Now | 1.48; 13 | 1.57; 15 |

## What is left

Six round trips are still the look-up, and about five are slow start. To reach six in all, the first recorders that a command calls would have to pass on the mark's bytes too, over connections that it
opens at once. More connections would save about one round trip for each doubling, but 24 new ones already send 340 kB in one burst.
