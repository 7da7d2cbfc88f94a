# Timing 0.2.0 against ff0cc037

b266157f took turns with ff0cc037, three runs each, on a 32-core AMD EPYC virtual machine. [The page of earlier figures](earlier-figures.md#heavy-rooms-of-020) has the worst figures. Runs are in order here.

**The benchmarks shared the machine.** `capture-bench` and `bench/rooms/run` had 14 cores. The patch loop, `find` and `brawl.toml` took turns on the other 18. Edits were timed alone.
The cores waited 185, 7 and 26 s for their host in b266157f's runs, and about 1 s in each of ff0cc037's. The patch loop of b266157f also had 18 cases, for ff0cc037's six.
So small differences between the commits mean nothing. Four Brawls on a core did not end in the 355 s allowed, with either commit.

## Capture

Times are µs. Brackets hold the range of ff0cc037.

| | Dearest step by its nature | p99.9 | CPU, % |
|---|--:|--:|--:|
| Reference | 115; 155; 131 (109 to 125) | 300; 321; 326 (225 to 460) | 0.5; 0.6; 0.5 (0.4) |
| 1,500 scattered pages | 541; 496; 437 (734 to 966) | 2,291; 718; 742 (1,103 to 1,309) | 3.2; 2.7; 2.3 (2.8 to 3.1) |
| Four of those | 540; 482; 482 (848 to 893) | 1,454; 659; 603 (1,000 to 1,089) | 3.4; 2.8; 2.4 (3.0 to 3.1) |
| A sweep of 330 pages | 241; 355; 237 (207 to 234) | 596; 8,409; 2,514 (388 to 683) | 1.1; 1.5; 1.1 (1.5 to 1.7) |
| Brawl | 3,753; 3,016; 3,190 (2,665 to 2,721) | 6,684; 6,228; 4,072 (4,095 to 6,263) | 3.6; 4.6; 3.2 (3.3 to 4.2) |
| Beside twins | 2,554; 1,690; 1,346 (1,165 to 1,518) | | 4.4; 3.9; 3.3 (4.1 to 4.5) |
| Brawl with four times the heap | 2,645; 3,368; 2,696 (2,499 to 3,814) | 7,283; 6,898; 6,441 (4,401 to 5,686) | 2.8; 4.4; 3.7 (3.9 to 5.1) |

The sweep had three steps over 2 ms in all, where its control and ff0cc037 had none. No step of it was priced over 499 µs, or slept. We did not trace them.
A step of the larger Brawl was priced at 1,723 µs in the second run, which fails part 2 of the gate.

## The patch loop

Seconds: each run's median of four new builds. The re-run with no patch was made once, with an empty cache.

| | No patch | Harmless | Differs, with the fields |
|---|--:|--:|--:|
| Reference, 1 minute | 2.12; 2.21; 2.23 | 2.36; 2.49; 2.44 | 2.53; 2.58; 2.57 |
| 15 minutes | 2.13; 2.25; 2.22 | 2.41; 2.51; 2.44 | 2.64; 2.76; 2.68 |
| 45 minutes | 2.14; 2.21; 2.24 | 2.40; 2.50; 2.43 | 2.55; 2.72; 2.63 |
| Ashfall, 1 minute | 1.38; 1.40; 1.35 | 1.32; 1.22; 1.28 | 1.25; 1.61; 1.40 |
| 15 minutes | 1.33; 1.32; 1.40 | 1.14; 1.50; 1.37 | 1.24; 1.71; 1.57 |
| 45 minutes | 1.00; 1.66; 1.65 | 1.26; 1.61; 1.42 | 1.55; 1.70; 1.60 |
| Brawl, 1 minute | 4.73; 8.94; 6.29 | 5.23; 8.15; 6.68 | 5.14; 7.09; 7.11 |
| 15 minutes | 5.82; 8.42; 6.43 | 5.06; 7.04; 6.58 | 5.34; 7.87; 7.64 |
| 45 minutes | 6.79; 10.05; 6.50 | 4.53; 7.98; 6.66 | 5.58; 8.71; 7.31 |

The proof took 24.1, 34.9 and 32.3 s. G was measured once, as the rooms were recorded, and so not under the same load.

With no patch, at 1 minute, ff0cc037 took 0.8 to 1.2 s for Ashfall. For Brawl it took 6.8 to 11.9 s, but played 900 more steps.
So a step on one core may have become slower. These runs cannot tell that from their heavier load.

## Rooms on a core

With 10 recorded rooms, 0.01, 1.32 and 2.24% of steps were late, where 0.2% is allowed. ff0cc037 had 0, 0.41 and 0%, and once 0.20% with 11 rooms.

## The reference run

[That run](earlier-figures.md#the-reference-run-of-020) is of 5cfa828a, alone on another such machine. ff0cc037 ran only once. The cores waited 2 to 5 s for their host in each run.
Three costs rose: recording's processor time by about 40%, bytes written by a fifth, and the median added to a step from 35 µs to between 68 and 89.
[What was traced earlier](what-recording-came-to-cost.md) explains about half of the first.
