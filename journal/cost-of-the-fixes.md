# What fixing the bugs of e554561 cost

Each [bug's file](bugs/README.md) names its own cost. This is their sum on the main job.

`tickrec-load run bench/workloads/reference.toml --report-tick`, with `duration_s = 100`, ran on a 32-core AMD EPYC virtual machine that ran nothing else.
e554561 and 1c52729d took turns, three runs each, and each used its own driver. All six exited 0, and every re-run was exact. The fixes after 1c52729d are not in these figures.

| | e554561 | 1c52729d |
|---|--:|--:|
| F8-to-rerun, p99 of 176 ordinary presses, ms | 1,030; 955; 1,140 | 1,040; 1,070; 1,190 |
| Its median | 736; 740; 746 | 753; 741; 758 |
| The worst of 19 in the first 10 s | 3,420; 2,000; 1,630 | 1,810; 1,810; 1,540 |
| Acknowledgement, p99, ms | 23; 40; 22 | 25; 135; 23 |
| Patched re-run, p99, ms | 875; 843; 867 | 907; 882; 900 |
| Unmarked moment restored, p99, ms | 2,220; 1,830; 1,910 | 2,070; 1,920; 2,110 |
| Processor time added to a step, p99.9, µs | 199; 196; 202 | 220; 221; 213 |
| Its median | 43; 40; 44 | 68; 63; 45 |
| Steps with over 2 ms added, of about 380,000 | 4; 0; 0 | 0; 0; 2 |
| Recording CPU of a room, % | 0.9; 0.8; 0.9 | 1.0; 0.9; 0.9 |
| Recording memory of a room, MB | 47.9; 47.8; 48.7 | 48.4; 48.7; 48.0 |

In every run a patched re-run is slower, by about 4%, and so is a step, by about 20 µs at p99.9. The other ranges overlap. Both commits miss the target of 900 ms in these short runs.
An earlier timing of 035c426 showed no such cost: 857 to 863 ms against 853 to 881, and 171 to 208 µs against 171 to 205.

Testing [every difference from step 0](bugs/difference-that-the-hand-over-made.md) came later, and makes a patched re-run about ten times slower at p99.
The same method, with 68969b5d, gave these. The host kept the machine waiting in the first two runs of e554561 (739 and 596 s) and the first of 68969b5d (127 s).

| | e554561 | 68969b5d |
|---|--:|--:|
| Patched re-run, p99, ms | 2,390; 3,850; 900 | 8,860; 8,810; 9,050 |
| Its median | 1,030; 980; 767 | 4,630; 4,570; 4,630 |
| F8-to-rerun, p99 of ordinary presses, ms | 2,120; 5,150; 1,010 | 1,110; 1,020; 1,090 |
| Acknowledgement, p99, ms | 150; 1,770; 19 | 64; 22; 23 |
| Processor time added to a step, p99.9, µs | 2,690; 2,850; 240 | 483; 171; 228 |
| Steps with over 2 ms added | 569; 538; 0 | 97; 0; 1 |

With a5f5564e, no run waited for its host for over 1.4 s. The machine used 13% more processor time.

| | e554561 | a5f5564e |
|---|--:|--:|
| Patched re-run, p99, ms | 859; 867; 890 | 8,850; 8,800; 8,850 |
| Its median | 754; 760; 754 | 4,520; 4,580; 4,610 |
| F8-to-rerun, p99 of ordinary presses, ms | 1,020; 960; 961 | 1,130; 948; 1,020 |
| Acknowledgement, p99, ms | 20; 62; 20 | 22; 24; 107 |
| Unmarked moment restored, p99, ms | 1,610; 2,150; 1,820 | 2,210; 2,090; 2,110 |
| Its median | 559; 612; 508 | 774; 781; 694 |
| Processor time added to a step, p99.9, µs | 205; 174; 185 | 200; 184; 215 |
| Steps with over 2 ms added | 2; 0; 0 | 0; 0; 0 |

With 4b068f9b, no run waited for its host for over 2.1 s. The machine used 13% more processor time, by the medians. All six runs exited 0, and every re-run was exact.

| | e554561 | 4b068f9b |
|---|--:|--:|
| Patched re-run, p99, ms | 863; 846; 852 | 8,750; 8,890; 8,800 |
| Its median | 759; 749; 748 | 4,560; 4,570; 4,580 |
| F8-to-rerun, p99 of ordinary presses, ms | 1,020; 949; 995 | 977; 1,020; 955 |
| The worst of 19 in the first 10 s | 4,550; 1,290; 2,480 | 1,790; 1,850; 1,550 |
| Acknowledgement, p99, ms | 22; 25; 19 | 21; 61; 36 |
| Unmarked moment restored, p99, ms | 2,120; 2,310; 1,730 | 2,220; 2,190; 1,930 |
| Its median | 522; 721; 756 | 802; 747; 595 |
| Processor time added to a step, p99.9, µs | 193; 221; 187 | 183; 207; 186 |
| Steps with over 2 ms added | 2; 0; 0 | 2; 0; 0 |
| Late steps | 35; 0; 2 | 1; 1; 0 |
| Processor time of the machine, s | 2,004; 1,834; 1,869 | 2,095; 2,145; 2,108 |

The Tick gate, which these runs did not enforce, failed in the second run of 4b068f9b: "longest sleep 927 us". Every run of 4b068f9b misses the patched re-run's target of 1,000 ms,
which e554561 meets. All six miss 900 ms for ordinary presses, and the first and third of e554561 miss 2,000 ms in the first 10 s.

Two costs lie outside this workload. Built games are larger, with their macros and more of the runtime: the export of a young synthetic room grew
from 872 to 986 kB. An import test's share of 1 MB no longer held it, and is now 2 MB, which still does not hold its wider window.
And "No difference" now replays the session from step 0: one run on a two-minute Ashfall mark took 4.7 s, where it took 1.1 s.

## Do the verdicts stay useful?

[The bench of verdicts](../bench/verdicts/README.md) ran all six sets once on e554561 and once with the fixes up to "Give no verdict that rests on a call which the sandbox made fail", with its default options but for
`--unrelated 50`. Each build's games were made with its own SDK. The last row is a separate corpus of everyday patches, in two other games.

| | e554561: right | Wrong | No answer | Fixed: right | Wrong | No answer |
|---|--:|--:|--:|--:|--:|--:|
| `rerun --build`, 1,017 patches | 1,008 | 0 | 9 | 1,007 | 0 | 10 |
| `prove`, 111 fixes | 104 | 0 | 7 | 104 | 0 | 7 |
| `prove`, 61 fixes that leave the bug | 21 | 0 | 40 | 21 | 0 | 40 |
| `prove`, 298 unrelated pairs | 262 | 0 | 36 | 262 | 0 | 36 |
| 90 everyday cases | 88 | 1 | 1 | 88 | 0 | 2 |

One right answer of 1,483 became inconclusive: `harbour-goods-first-used`, which renumbers an enum. So did the one wrong answer, a renumbered
`#define`. These sessions are short, so the table does not show what marks after 20 minutes have lost: each bug's file names that.
