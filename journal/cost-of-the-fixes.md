# What fixing the bugs of e554561 cost

Each [bug's file](bugs/README.md) names its own cost. This is their sum on the main job.

`tickrec-load run bench/workloads/reference.toml --report-tick`, with `duration_s = 100`, ran on a 32-core AMD EPYC virtual machine that ran nothing else.
e554561 and 035c426 took turns, three runs each, and each used its own driver. Every gate held in all six. The fixes after 035c426 are not in these figures.

| | e554561 | 035c426 |
|---|--:|--:|
| F8-to-rerun, p99 of 176 ordinary presses, ms | 1,020; 978; 959 | 967; 964; 999 |
| Its median | 727; 744; 735 | 736; 736; 740 |
| The worst of 19 in the first 10 s | 3,810; 1,300; 1,220 | 1,710; 1,450; 1,340 |
| Acknowledgement, p99, ms | 132; 23; 21 | 20; 23; 93 |
| Patched re-run, warm, p99, ms | 881; 873; 853 | 857; 863; 862 |
| Unmarked moment restored, p99, ms | 2,000; 2,210; 2,280 | 2,150; 2,010; 2,060 |
| Processor time added to a step, p99.9, µs | 171; 205; 194 | 208; 171; 202 |
| Recording CPU of a room, % | 0.75; 0.89; 0.88 | 0.88; 0.77; 0.86 |
| Recording memory of a room, MB | 47.9; 48.0; 48.2 | 48.5; 48.3; 47.8 |

No difference is larger than that between the runs of one commit. Both miss the target of 900 ms in these short runs.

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
