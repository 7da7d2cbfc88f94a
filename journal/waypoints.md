# Reaching an unmarked moment

## The problem

[Shortcuts from memory](checkpoint-schedule.md) serve only marks. Any other moment was replayed from a base up
to 60 s before it: 1.89 s on average, where a game with a keyframe every 30 s takes 0.89. Halving the interval
would have taken `reference.toml` from 3.9% of the naive bytes to about 5.2%, past its limit.

## Where the bytes go

A reference room at the reference rate of marks wrote 125 kB/s in all copies: 38 of log, 85 of checkpoints and 2 of
records. About 50 of the checkpoints are bases, and the rest are marks' shortcuts. The room rewrites 2 MB over and
over, half of it random, so any checkpoint over 10 s after the last costs 1 MB a copy, whatever the encoding.
The log is [within 16% of its random bytes](log-encoding.md). So what can be saved is copies, not bytes in a copy.

## Options

A **waypoint** is a checkpoint that goes to one recorder, the next of the three each time. Commit 40cbaf6 has the
switch, `UPLINK_SCHEDULE`. Each row is one run of `bench/workloads/checkpoints.toml`: four reference rooms for 420 s on
full disks, with 23 uneven presses and 111 restores. The five ran at the same time, at a load average of about 50,
which stretches the worst times.

| Base every | Waypoint every | Unmarked, median | Worst | Checkpoints, kB/s | All bytes, of naive |
|---|---|--:|--:|--:|--:|
| 60 s | none | 1,220 ms | 4,970 ms | 85 | 3.1% |
| **120 s** | **30 s** | **927** | **3,340** | **88** | **3.2%** |
| 120 s | 20 s | 651 | 2,330 | 104 | 3.6% |
| 120 s | 20 s, stored as a shortcut | 1,060 | 7,300 | 105 | 3.6% |
| 180 s | 12 s | 455 | 1,990 | 131 | 4.3% |

The fourth row is the plain idea of single-copy shortcuts, and it is the worst. A full recorder evicts shortcuts
after 40 s, so the restore falls back on a base that is now older. Stored as a base, a waypoint lasts as long as
the log around it.

The first and third rows for other games, over 300 s with 50 restores:

| Room | Schedule | Unmarked, median | Worst | Checkpoints, kB/s |
|---|---|--:|--:|--:|
| Ashfall | 60 s | 449 ms | 1,150 ms | 4.2 |
| | 120 s and 20 s | 326 | 646 | 5.1 |
| Scattered writes | 60 s | 963 | 4,140 | 1,107 |
| | 120 s and 20 s | 817 | 2,730 | 1,350 |

Not built:

| Option | Why not |
|---|---|
| An unmarked re-run asks the live room for a shortcut | The room remembers 40 s, which is 4% of a 15-minute life and nothing of an ended one |
| No common base: each recorder gets its own, 20 s apart | It costs no more bytes than before, but rule 8 wants one checkpoint on all three, so every press would first upload one |
| A mark's shortcut on one recorder | It saves about 0.6% of naive, but any failed recorder would then put a third of its marks far past 2 s |
| Finer deltas | Ashfall's checkpoints are a tenth of its bytes already, and the synthetic game's changed bytes are random |

## The choice

At first, the third row. `bench/reach/run` gave 0.52 s on average and 1.36 s at worst, against 0.91 and 1.50 for
keyframes, and `bench/bytes/run` 104 kB/s where it had given 86. But `fleet.toml` at a fiftieth, whose bytes include
repair after its faults, then wrote 5.2% of naive, and the limit is 5.

So the second row stands. It costs almost the same bytes as a base every minute, and halves the way to a moment. For its 20
moments `bench/reach/run` gives 0.67 s against 0.94 for keyframes, but by arithmetic the two are level. Twice as good
needs the last row, and 1.1% of naive more.

## What it costs

With two of a room's three recorders lost, the third has a checkpoint only every 90 s at worst, where it had one every 60.

A mark's own base is now up to two minutes old, so a re-run that cannot have its shortcut would be twice as slow.
The first hold therefore names the latest waypoint as a hint, and a window too old for the room's memory takes a
waypoint as its shortcut.

A test found one more cost. With a log buffer that held only two minutes, a room that was cut off shed the log
between its base and the next press. A base is now also cut when the log since the last would fill half the buffer.

A hold keeps only its first checkpoint, and a re-run was content with any plan that its holds could make. So a late step
of a mark that held eight hours was played from step 0: 24 s even with no game work, and 13 s for the web page to open. A re-run
now asks the session for a nearer checkpoint when the held one is over 45 s back (764e6d8), and the page takes 0.7 s.
Holding every base instead would cost a heavy room 20 MB of the share for each two minutes.

[Twice the peers](twice-the-peers.md) has the floor for these bytes, and two more schedules.
