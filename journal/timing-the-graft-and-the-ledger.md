# Timing the graft and the ledger

[Grafts](verdicts-by-graft.md) were to make a verdict cost the same at any age of a mark. [The ledger](ledger-agreement.md) was not to slow a press.
Both hold, but recording takes more processor time, and `prove` is far from its target.

Each commit took turns with ff0cc037, three runs each, on a 32-core AMD EPYC virtual machine that ran nothing else. Every run is here, in order.

## The reference run

`tickrec-load run bench/workloads/reference.toml --report-tick`, with `duration_s = 100`. Each commit used its own driver.
In all six runs every gate held, all 195 presses were saved in full, and all 350 re-runs and 54 verdicts were right. Part 3 of Tick was not run, and Recovers met no fault.

| | Target | ff0cc037 | 192a823b |
|---|--:|--:|--:|
| F8-to-rerun, p99 of 176 ordinary presses, ms | 500 | 1,150; 1,060; 1,040 | **1,090; 1,060; 1,090** |
| Its median | | 755; 745; 753 | 735; 734; 745 |
| The worst of 19 in the first 10 s | 1,500 | 4,900; 1,660; 1,900 | **2,810; 1,750; 1,770** |
| Acknowledgement, p99, ms | 100 | 162; 22; 118 | 94; 44; **120** |
| Its median | | 14.1; 12.7; 13.3 | 10.6; 10.5; 11.0 |
| The worst in the first 10 s | | 3,220; 931; 940 | 2,060; 1,360; 1,140 |
| Patched re-run, p99, ms | 1,000 | 9,080; 8,860; 8,920 | **1,640; 1,710; 1,700** |
| Its median | | 4,440; 4,580; 4,670 | 893; 891; 922 |
| Unmarked moment restored, p99, ms | 2,500 | 2,200; 1,920; 2,070 | 2,020; 2,000; 1,910 |
| Added to a step, p99.9, µs | 500 | 234; 179; 219 | 251; 220; 225 |
| Its median | | 48; 28; 50 | 55; 49; 51 |
| Its worst | | 4,500; 1,110; 2,620 | 1,260; 1,820; 1,460 |
| Its worst by the wall clock, ms | | 40; 12; 7 | 16; 11; 15 |
| Steps with over 2 ms added, of about 380,000 | | 1; 0; 1 | 0; 0; 0 |
| Late steps | | 22; 0; 1 | 0; 0; 2 |
| Recording CPU of a room, % | 0.8 | 0.95; 0.83; 0.94 | **1.14; 1.16; 1.22** |
| Recording memory of a room, MB | 60 | 48.4; 48.7; 48.5 | 49.7; 50.0; 50.4 |
| Bytes written, % of a world every 10 s | 5 | 4.1; 4.2; 4.3 | 4.1; 4.3; 4.2 |
| The machine's cores waited for their host, s | | 16.4; 1.9; 8.2 | 1.4; 0.6; 5.0 |

Acknowledgements are quicker at the median. Their p99, and the first 10 s, vary too much for three runs to show a difference.

A patched re-run takes 0.66 s to play, for a G of 0.65, and 0.12 s to graft. At p99 it plays for 1.35 s, because naming the fields of a late difference takes a second play.

**Recording takes about 30% more processor time, in every run.** That is a third of a core for the 128 rooms, and most of it is not explained.
On a busy computer, with nearly empty disks and 2,000 marks, 12 idle recorders went from 2.4% of a core in all to 5.4 and 5.8%.
With two presses a second they went from 6.1 and 6.3% to 10.9 and 9.7%. That is only an eighth of the rise. Four rooms and their uplinks showed no difference that two runs could tell.
Full disks and many rooms were not tried apart.

After each run of 192a823b, `bench/ledger/edit.py` timed 300 commands on a quiet cluster of 12 recorders and three gateways, and read each edit back.

| `tickrec edit`, from start to exit, ms | Median | p99 (target 50) | Worst |
|---|--:|--:|--:|
| 192a823b | 13.2; 13.3; 15.1 | 18.4; 17.1; 18.7 | 26.3; 21.7; 19.8 |

## The patch loop

`bench/patch_loop/run` recorded the rooms once for each commit, both commits at once. Then 16 cases ran side by side, on a core each, with a warm cache and a 30 s window.
A differing patch flips a bit in one of the last steps, which is the slowest to report. Brawl at 45 minutes is left out: it was not recorded in the five minutes allowed.

For e3dcb4ec, each run tried five new builds in each case. All 240 verdicts were right. These are seconds: each run's median, and its worst in brackets.

| e3dcb4ec | G | Steps before the window | Harmless | Differs, with the fields |
|---|--:|--:|--:|--:|
| Reference, 1 minute | 1.94 | 7 | 2.20 (2.22); 2.21 (2.27); 2.22 (2.28) | 4.15 (4.19); 4.13 (4.23); 4.14 (4.14) |
| 15 minutes | 1.92 | 7 | 2.23 (2.23); 2.21 (2.32); 2.24 (2.26) | 4.13 (4.21); 4.17 (4.21); 4.17 (4.21) |
| 45 minutes | 1.89 | 7 | 2.23 (2.25); 2.24 (2.24); 2.23 (2.25) | 4.13 (4.19); 4.14 (4.18); 4.15 (4.19) |
| Ashfall, 1 minute | 1.10 | 11 | 0.85 (1.21); 0.84 (1.14); 0.90 (0.90) | 1.46 (1.66); 1.53 (1.66); 1.49 (1.91) |
| 15 minutes | 0.94 | 3 | 0.95 (0.99); 0.91 (0.94); 0.93 (1.13) | 1.59 (1.73); 1.58 (1.69); 1.63 (1.69) |
| 45 minutes | 0.69 | 6 | 0.89 (1.03); 0.90 (0.99); 0.89 (1.26) | 1.55 (1.57); 1.55 (1.72); 1.63 (2.36) |
| Brawl, 1 minute | 4.45 | 907 | 6.25 (6.68); 6.21 (6.42); 6.25 (6.34) | 9.83 (11.08); 10.02 (10.16); 10.04 (10.73) |
| 15 minutes | 4.46 | 832 | 6.24 (6.50); 6.27 (6.62); 6.54 (6.81) | 9.80 (10.54); 9.58 (10.06); 10.16 (10.52) |

For ff0cc037, each run tried one build, and **a command was cut off after 30 s.**

| ff0cc037 | G | Steps before the window | Harmless | Differs, with the fields |
|---|--:|--:|--:|--:|
| Reference, 1 minute | 1.94 | 7 | 6.39; 6.35; 6.44 | 6.40; 6.44; 6.59 |
| 15 minutes | 1.93 | 7 | Cut off | Cut off |
| 45 minutes | 1.89 | 7 | `inconclusive` | 10.42; 10.53; 10.79 |
| Ashfall, 1 minute | 1.15 | 6 | 3.13; 3.31; 3.33 | 3.28; 3.29; 3.45 |
| 15 minutes | 0.92 | 4 | 22.72; 23.93; 24.53 | 22.90; 23.69; 23.44 |
| 45 minutes | 0.72 | 4 | `inconclusive` | 4.89; 5.15; 5.28 |
| Brawl, 1 minute | 4.60 | 907 | 23.90; 25.55; 28.39 | 24.59; 28.32; 29.45 |
| 15 minutes | 4.27 | 532 | Cut off | Cut off |

`prove` of Ashfall's fix at 15 minutes, alone on 12 cores, took **99, 81 and 84 s** for a target of 20, and proved it each time. With ff0cc037 it was cut off, so this shows neither a gain nor a loss.
The cores waited 42 s for their host in the first run of e3dcb4ec, and under 0.1 s in the other five.

**G is too high for Ashfall and Brawl.** It was measured while 18 rooms were recorded at full speed. The harmless patches then played the same steps in 0.7 and 3.2 s.
[The targets are judged](earlier-figures.md#030-against-020) by those lower figures.

### Where the time goes

These are medians of the answers' `times_ms`, from the second run of e3dcb4ec.

| ms | Restoring | Grafting | Playing a harmless patch | Playing one that differs |
|---|--:|--:|--:|--:|
| Reference | 84 | 170 | 1,925 | 3,855 |
| Ashfall | 120 | 43 | 697 | 1,340 |
| Brawl | 2,944 | 61 | 3,188 | 6,646 |

Brawl's marks had no shortcut, with either commit, so a re-run first plays almost another window. Why they had none was not found.
These rooms were unpaced. One paced room of Brawl, on a busy computer, had none either.

A proof spends 99% of its time in [its other plays](excluding-luck.md), of which there were about a hundred on an early mark. They run in rounds of 12, and four of them are 16 laps long.
The play from step 0 runs beside them in one thread. By the window's speed, that alone takes about 20 s. The parts were not timed apart.
