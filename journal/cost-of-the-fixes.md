# What the fixes of 0.3.0 cost

f9183b62 is 0.2.0. Three candidates for 0.3.0 were timed against it on the reference workload, and the latest is 1ef247d5. Later commits were not timed.

## The latest candidate

The method is the next section's, without the demo. In all six runs every gate held, every press was saved in full, and no step was unhashed.

| | f9183b62 | 1ef247d5 |
|---|--:|--:|
| F8-to-rerun of 109 ordinary presses, median, ms | 418, 416, 433 | 403, 401, 431 |
| Its p99 | 860, 859, 866 | 821, 840, 872 |
| Its worst | 1,110, 875, 870 | 841, 1,020, 873 |
| A patch's verdict on the window alone, median of 34, ms | 875, 875, 885 | 858, 859, 894 |
| Its worst | 1,040, 1,040, 1,060 | 1,040, 1,020, 1,060 |
| Acknowledgement, p99, ms | 178, 19, 23 | 24, 22, 20 |
| An unmarked moment restored, the worst, ms | 2,010, 2,230, 2,380 | 1,810, 2,260, 2,130 |
| Added to a step, p99.9, µs | 252, 241, 408 | 218, 217, 229 |
| Recording's CPU, % | 1.2, 1.2, 1.3 | 1.1, 1.2, 1.2 |
| The cores' wait for their host, s | 4.1, 4.2, 44.6 | 0.8, 0.7, 13.1 |

The slower unmarked restore of the next section did not show again.

## 10a0f9d0, with the demo

The two took turns on a 32-core AMD EPYC virtual machine that ran nothing else: three runs each, with no warm-up. A run is the reference workload, cut to 70 s, and then the demo:

```sh
sed 's/^duration_s = 240/duration_s = 70/' bench/workloads/reference.toml > short.toml
build/bin/tickrec-load run short.toml --report r.json
tools/demo
```

In all six runs every gate held, every press was saved in full, no step was unhashed, and the demo proved its fix.

| The reference workload | f9183b62 | 10a0f9d0 |
|---|--:|--:|
| F8-to-rerun of 109 ordinary presses, median, ms | 399, 415, 406 | 408, 422, 405 |
| Its p99 | 996, 854, 822 | 823, 846, 841 |
| Its worst | 1,010, 1,040, 868 | 838, 862, 853 |
| A patch's verdict on the window alone, median of 34, ms | 858, 869, 856 | 850, 873, 854 |
| Its worst | 1,080, 1,060, 1,020 | 1,040, 1,040, 1,030 |
| Acknowledgement, p99, ms | 160, 21, 34 | 18, 20, 38 |
| Its worst | 291, 26, 38 | 33, 21, 59 |
| An unmarked moment restored, median of 38, ms | 655, 565, 517 | 627, 472, 615 |
| Its worst | 2,000, 1,630, 1,750 | 2,350, 2,110, 2,260 |
| Added to a step, median, µs | 53, 67, 39 | 64, 48, 66 |
| Its p99.9 | 225, 260, 217 | 241, 229, 236 |
| Its worst | 1,100, 5,880, 1,100 | 2,080, 2,780, 681 |
| Late steps, of 257,000 to 266,000 | 7, 2, 1 | 1, 1, 0 |
| Recording's CPU, %, over about 10 s | 1.0, 1.2, 1.1 | 1.2, 1.2, 1.2 |
| Recording's memory, MB | 48.8, 48.6, 48.3 | 48.2, 49.1, 48.5 |
| Bytes written, % of a world every 10 s | 5.1, 5.9, 5.6 | 5.8, 5.8, 5.6 |
| The driver's whole run, s | 141, 147, 148 | 150, 151, 143 |
| The cores' wait for their host, the demo included, s | 1.3, 19.2, 1.5 | 3.4, 8.1, 0.9 |

The demo's commands were timed from the line that announces each to the next such line, or to the closing line. Each run plays a new match, with a mark in its first minute.

| The demo, s | f9183b62 | 10a0f9d0 |
|---|--:|--:|
| `rerun` | 0.19, 0.19, 0.20 | 0.21, 0.23, 0.22 |
| `rerun --check` | 0.22, 0.25, 0.25 | 0.25, 0.25, 0.26 |
| `rerun --build`, with a patch that differs | 0.46, 0.54, 0.46 | 0.50, 0.53, 0.49 |
| `prove`, with 103 other plays | 11.6, 11.1, 10.9 | 11.1, 12.2, 10.0 |
| All of it | 33, 34, 32 | 35, 33, 31 |

Two figures were worse in every run of the candidate than in any of 0.2.0: the slowest unmarked restore, by about 0.5 s, and the demo's plain re-run, by about 30 ms. Neither was traced.
For every other cost the two ranges meet or overlap.

## Confirming from step 0

The driver gives `--from`, and the demo's patch differs in its window, so neither shows this cost. `bench/patch_loop/run` does.
f9183b62 and 164f8930 took turns on the same kind of machine, three runs each, on rooms that each had recorded itself:

```sh
bench/patch_loop/run record loop --rooms reference ashfall --minutes 1 15
bench/patch_loop/run time loop --rooms reference ashfall --minutes 1 15 --repeats 1
```

| Seconds | f9183b62 | 164f8930 |
|---|--:|--:|
| A harmless patch, the reference room at 1 minute | 2.25, 2.29, 2.31 | 10.3, 10.3, 10.3 |
| At 15 minutes | 2.24, 2.28, 2.28 | 119, 119, 123 |
| A harmless patch, Ashfall at 1 minute | 0.86, 0.93, 1.10 | 4.08, 4.12, 4.68 |
| At 15 minutes | 0.91, 1.04, 1.00 | 43.4, 44.6, 48.1 |
| A patch that differs, the reference room at 15 minutes | 2.45, 2.52, 2.55 | 2.50, 2.48, 2.54 |
| The same of Ashfall | 1.00, 1.04, 1.14 | 1.06, 0.99, 1.21 |
| `prove` of Ashfall's fix at 15 minutes, on 12 cores | 26.1, 22.5, 24.5 | 65.0, 66.7, 88.0 |

Every verdict was the expected one. In the candidate's third run the cores waited 15 s for their host, and in the others under 0.1 s.
A harmless patch now takes about twice the game's own time for the whole session. Why a proof takes nearly three times as long was not traced: it also plays the session in rooms of other seeds.

## Not measured

Servers, backups, `rebase`, `bisect`, heavy rooms and the fleet.

## An earlier candidate

18dd0c15 was measured in the same way, without the demo.

| | f9183b62 | 18dd0c15 |
|---|--:|--:|
| F8-to-rerun, median, ms | 406, 410, 413 | 430, 417, 414 |
| Its p99 | 825, 863, 861 | 849, 840, 840 |
| A patched re-run, median, ms | 861, 863, 857 | 880, 868, 861 |
| Its worst | 984, 1,030, 1,050 | 1,060, 1,050, 1,030 |
| The worst acknowledgement, ms | 21, 50, 39 | 111, 20, 21 |
| Recording's CPU, % | 1.33, 1.13, 1.23 | 1.27, 1.18, 1.11 |
| A whole run, s | 147.5, 147.5, 146.0 | 148.6, 156.3, 158.8 |

Why its whole run was longer was not traced.
