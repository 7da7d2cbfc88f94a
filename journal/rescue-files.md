# A room that is killed with its uplink

## The problem

The ring and the spool are memory files, which go with their last process. In a container both die at once, even at a crash or a clean exit of process 1.
Only a volume outlives that, since `/dev/shm` goes with the container. So something must write to a disk's page cache, and rule 5 says that the tick thread may not wait for a disk.

## The room's side

A small program stored 1 kB a step, 12,000 times, while writeback was started each second. A second thread kept the pages ahead writable. It ran on ext4, on a busy virtual machine.

| | Median, µs | Worst, with the file system frozen for 2 s |
|---|--:|--:|
| The ring in a mapped file | 1 | 2,053 ms, asleep |
| The ring in memory, and two wakes of a thread that writes it out | 8 to 14 | 1 ms, never asleep |

The mapping loses nothing at any instant, and on a healthy disk it never slept in 24,000 steps. But writeback makes pages read-only again, and the next store then waits for whatever the file system waits for.
So a thread writes. The price is that a `SIGKILL` takes what it has not written yet. A crash or an exit waits for it.
In one run at three times as many threads as cores, the waking version was preempted for up to 10 ms. It did not sleep.

Four reference rooms with the files, beside four whose disk was too small for any, for two minutes:

| | With | Without, but still woken |
|---|--:|--:|
| Added to a step: median; p99.9, µs | 90 to 100; 180 to 220 | 90 to 100; 190 to 280 |
| The room's writing thread, % of a core | 0.125 | 0.06 |
| The uplink's | 0.012 | 0 |
| Pages made dirty and not dropped again, kB/s | 25 | 5 |

Half of the cost is the waking. One wake a step would save some, but would lose either the last hash or the step in which the room died.

## The uplink's side

The spool itself could have been the file. Then every press would wait for that disk, and a full one would stop the recording. So a thread repeats each change in a copy, and gives up if the disk is full or far behind.
Bases are copied too: the next container may come hours later, when recorders have evicted the session.

Nothing is synced. Throwing the files away after a reboot would have been simple, but a volume can move to another machine intact. So a digest of all entries tells a torn copy from a whole one.

The first version began to protect a session only once its first base was compressed. A model tester lost a press at step 2 that way, and one at step 100 while other rooms' presses had paused that base.
The first world is now written as it is before the room steps, and removed when its base is there.

## Two later losses

- **A late thread lost a whole session.** The room's thread also wrote the log's start, without which a sender takes the files for torn. A test that kills a room 100 steps after it opened failed now and then.
  With that thread's writes delayed by up to 150 ms, it failed 16 times in 60. The room now writes the start itself as it opens, and it failed in none of 60.
- **The sender shed what it had come to save.** It read the whole log, and then trimmed it to a live uplink's 256 MiB. Of 360 MiB of levels, the recorders got 246, and a waiting press was lost. 150 MiB came through whole.
  Nothing is shed now once a room is gone, since its log only moves from the ring or the disk, and cannot grow.

## Tests

`tests/e2e/record/test_killed_together.py`, which also freezes the disk under a stepping room.
