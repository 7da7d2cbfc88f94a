# Which checkpoints are sent, and when

## The problem

A re-run starts from the checkpoint before its window, and pays the game's own time for every step
in between. Frequent checkpoints make F8-to-rerun short, and are most of the bytes written. The
limits are 2 s at p99, and 5% of a whole world every 10 s.

## Options

`tickrec-load run bench/workloads/checkpoints.toml`: eight reference rooms for 180 s, one run of
each schedule. Commit 4b7538e has the switches. The machine (32 shared cores) had a load average of
40 to 50, so trust the bytes more than the times. The last row ran a few minutes after the others,
beside another workload. Each row has 42 presses and 50 restores, so "worst" stands in for p99.

| Schedule | F8-to-rerun, median | Worst | Answer, median | Unmarked restore, worst | Checkpoints, kB/s a room | All bytes, of naive |
|---|---|---|---|---|---|---|
| A base every 10 s | 1,180 ms | 1,690 ms | 6 ms | 1,230 ms | 310 | 8.8% |
| A base every 60 s | 2,520 ms | 5,250 ms | 4 ms | 4,600 ms | 51 | 2.3% |
| Every 30 s, and a shortcut for each mark | 910 ms | 1,100 ms | 15 ms | 2,370 ms | 181 | 5.6% |
| **Every 60 s, and a shortcut for each mark** | 980 ms | 1,410 ms | 20 ms | 3,800 ms | 138 | 4.5% |

## The choice

Only the last row is inside both limits. A shortcut costs about 3 MB, all copies, so its share of the
bytes follows the rate of marks. Here each room is marked every 32 s. A fleet of 4,000 rooms with ten
marks a second marks each every 400 s, where by arithmetic shortcuts add 8 kB/s, not 87. At that rate
a base every 30 s would also fit, at about 3.7%, and would halve the time to an unmarked moment.

Streaming every shortcut to one recorder was not built. At one every 2 s it is 500 kB/s a room.

## What it costs

The answer to a press waits while its shortcut is compressed, which is the difference between 5 ms
and 20. The first hold names the shortcut's objects, so that a re-run that starts at once knows what
to wait for. Answering first would be quicker for the tester, but a re-run that missed the shortcut
by a few milliseconds would get the second row's time. The wait was first capped at 500 ms, and a
world with scattered writes, whose shortcut is much larger, often reached that.

It is now capped at 20 ms. A later shortcut is announced by its step alone, and the re-run asks the gateway
again until it is held. At first that made re-runs slower, so they now fetch the base while they wait, since
the shortcut reuses its chunks. One run each of ten 40 MB rooms with scattered writes, 72 presses, on a shared machine:

| | Answer, median | Answer, worst | F8 to re-run, median | F8 to re-run, worst |
|---|--:|--:|--:|--:|
| The answer waits | 108 ms | 160 ms | 704 ms | 823 ms |
| The re-run waits | 22 ms | 145 ms | 724 ms | 877 ms |
| And fetches the base meanwhile | 23 ms | 134 ms | 704 ms | 825 ms |

Then the wait went altogether (61520c0), since it was still most of an answer and bought nothing. Four reference
rooms and 51 presses each way, side by side at a load average of 40 to 67:

| | Answer, median | Answer, worst | F8 to re-run, median | F8 to re-run, worst |
|---|--:|--:|--:|--:|
| Waits up to 20 ms | 12.8 ms | 34 ms | 713 ms | 1,060 ms |
| Does not wait | 4.8 ms | 15 ms | 703 ms | 1,110 ms |

The interval of bases was revisited for [unmarked moments](waypoints.md), and the workload file with it.
