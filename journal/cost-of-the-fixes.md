# What the fixes of 0.3.0 cost

f9183b62 is 0.2.0, and 10a0f9d0 is a candidate for 0.3.0. Later commits were not timed.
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

## Not measured

**Confirming a patch from step 0**, which is expected to cost most, is in none of these figures. The driver gives `--from`, which asks only about the window, and the demo's patch differs in its window.
`bench/patch_loop/run` has harmless patches and no `--from`, so it would show that cost. It was not run. Nor were servers, backups, heavy rooms or the fleet.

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
