# What the fixes of 0.3.0 cost

The reference workload, cut to 70 s, on 32 cores. The commits took turns, three runs each, with no warm-up. Proofs, servers and backups were not measured.

| | f9183b62 | 18dd0c15 |
|---|--:|--:|
| F8 to a re-run, median, ms | 406, 410, 413 | 430, 417, 414 |
| Its p99 | 825, 863, 861 | 849, 840, 840 |
| A patched re-run, median, ms | 861, 863, 857 | 880, 868, 861 |
| Its worst | 984, 1,030, 1,050 | 1,060, 1,050, 1,030 |
| The worst acknowledgement, ms | 21, 50, 39 | 111, 20, 21 |
| Recording's CPU, %, over about 10 s | 1.33, 1.13, 1.23 | 1.27, 1.18, 1.11 |
| A whole run, s | 147.5, 147.5, 146.0 | 148.6, 156.3, 158.8 |

Why a whole run is longer was not traced.
