# Splitting a sweep whose check remembers

A sweep needs short pieces, to fill the workers and to lose little when one dies. But a check may keep values from any earlier step,
so a piece that starts in mid-session can miss an incident or invent one.

| Option | Outcome |
|---|---|
| One play for each session | Not built. It is exact, but one long room uses one core |
| Pieces with a fixed lead-in | Not built alone. It is silently wrong for a check that counts or keeps a maximum |
| A lead-in of 5 s, and a digest of the check's variables on both sides of each cut | Chosen. If the two differ, the stretch is played again in one |

The digest walks the globals and upvalues in key order. A value that it cannot compare, such as a pointer into the world, counts as a difference.

## What failed

At first no piece ever joined: the answers were right, but a test that counts pieces saw 16 in place of 12. `math.random` keeps its state in a
userdata, seeded from the clock. Checks now get a fixed seed, and that state is part of the digest.

A mark keeps its session's start when the end is evicted, and the sweep said nothing of the steps after it. It now takes a session's length from the room's last report.

## Figures

`bench/sweep/run`, once: an hour of 100 rooms of a very small game, which is 10.8 million steps, on eight workers.
The 32-core machine had a load of 120 to 180, and workers give way, so they got only 18% and 12% of their cores.

| | Planted incidents found, and no other | Time | Workers' processor time |
|---|--:|--:|--:|
| Quiet | 146 of 146 | 367 s | 528 s |
| A worker killed every 3 s, with 404 retries | 146 of 146 | 579 s | 547 s, leaving out the killed plays |

## Not measured

How much of an idle machine a sweep uses, and what it costs people's re-runs: that last part of the benchmark has never run to its end.
The lengths of pieces (60 to 300 s) and of the lead-in are reasoned, not tuned.
