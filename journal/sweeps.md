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

`bench/sweep/run --rooms 4 --steps 36000 --presses 5`, once, on four workers and four cores of that machine, at a load of about 35:

| | |
|---|---|
| A quiet sweep of 144,004 steps | 5 of 5 incidents in 2.8 s, with 92% of the cores in plays |
| F8 to the end of its re-run, 10 presses | Median 0.77 s, slowest 1.44 s |
| The same during a sweep, 5 presses | Median 0.92 s, slowest 0.96 s |

An earlier sweep of half that size, on the same shared cores, got only 40% of them. So few presses give no p99.

## On an idle machine

`bench/sweep/run` ran three times at 3deb9e5c, at full size, on a 32-core AMD EPYC virtual machine that ran nothing else. Each core had one worker.
Each run swept seven times: quietly, with a worker killed every 3 s, and five times beside presses. All 21 sweeps found the 146 planted incidents and no other. **Both speed targets were missed.**

| | Target | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|--:|
| A quiet sweep, s | | 30.0 | 32.2 | 34.4 |
| Cores in its plays; idle, % | 80 | **76**; 22 | **74**; 24 | **73**; 23 |
| With workers killed, s; retries | | 30.6; 37 | 31.0; 28 | 37.5; 26 |
| Cores in its plays, % | 80 | **76** | 80 | **73** |
| Beside presses, s | | 28.3 to 33.8 | 30.6 to 35.5 | 32.8 to 39.0 |
| Presses with a sweep, and as many without | | 100 | 108 | |
| F8-to-rerun without a sweep: median; p99, s | | 0.72; 2.22 | 0.73; 2.22 | |
| With one | | 0.90; 3.02 | 0.97; 3.06 | |
| The ratio of the p99s | 1.25 | **1.36** | **1.38** | |

We gave each run 420 s, and that ended all three. The first two had printed every figure, and the third had not yet printed its presses'. Each p99 is the second slowest press.

Neither cause was traced. The usual p99 is about the time of a window in one piece, and a person gets seven eighths of a core that a sweep shares, which explains a ratio of 1.14.
Cores may idle because a piece stays in one worker's queue while another worker runs out.

The lengths of pieces (60 to 300 s) and of the lead-in are reasoned, not tuned.
