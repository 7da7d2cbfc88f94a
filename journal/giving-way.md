# Giving way to a step

## The problem

Recorders and re-runs had a room's priority, and uplinks nearly so. Worse, many kernels share a core among sessions first, and niceness counts only
within one. A recorder that was started as a service therefore weighed as much as a whole room.

## The options

One core had four rooms, two with scattered writes, and all three recorders. It got 45 presses. Two busy loops stood for re-runs. The core was shielded from
other work, but the memory and the disk were not.

| Niceness of recorders and loops | Late steps of about 4,600, with the loops | Acknowledgement without them, ms: median, p90, worst |
|---|--:|--:|
| 0, as before | 523 | 11, 21, 100 |
| 0, with `SCHED_BATCH` and long slices | 336 | 16, 33, 129 |
| 10, for their sessions too | 1 | 13, 42, 353 |
| The same, with `SCHED_BATCH` and long slices | 2 | 18, 42, 206 |

Then four runs of each, on a much busier machine. Two had the loops, always at 10. In one round of two, every variant's p90 was over a second, so only the other round's is shown.

| Niceness of recorders | Late steps of about 17,600 | Acknowledgement, p90, ms: without and with the loops |
|---|--:|--:|
| 0, as before | 259 | 59, 121 |
| 0, with `SCHED_BATCH` | 320 | 60, 62 |
| 5 (kept) | 25 | 63, 65 |
| 5, with `SCHED_BATCH` | 54 | 82, 76 |
| 10, with `SCHED_BATCH` | 45 | 100, 232 |

Uplinks were 3 nicer than recorders throughout. We expected `SCHED_BATCH` to help, since such a thread never preempts a step when it wakes. It did not.
At 10, a recorder that is answering a press loses to any room's compression, which counts as part of that room's session.

## A session for each uplink

An uplink stayed in its room's session, so its niceness counted against that room alone. Against other rooms' steps, and the recorder, its first base had a whole room's weight.
And a heavy room that fell behind left its own uplink a seventh of a share: presses then waited 3 to 8 s for packing alone.

A thread cannot take back priority without privileges, but a session can. So an uplink now leads its own, at 8, and at 2 while a press or a closing room waits.
These are the 20 one-core machines of [pausing-for-presses.md](pausing-for-presses.md), in turn. Cells are late steps in the first 22 s of about 45,500, and the worst acknowledgement.

| | First run | Second | Third |
|---|--:|--:|--:|
| In the room's session | 1,454; 1.1 s | 1,560; 2.0 s | 2,278; 1.4 s |
| **In its own** | 466; 1.2 s | 541; 1.0 s | 654; 1.5 s |
| At 0 when awaited, recorders at 0, and first bases three times as fast | 1,308; 2.1 s | | |

We had expected faster answers, and got a third of the late steps. With `fleet.toml`'s rooms, first bases at 8 or 12 MB/s ended no sooner than at 4, since the cores were full.

## A room's first step

That change made step 0 the slowest by far. A new session starts at 0, and an uplink lowered it only at its next poll, when its room was already stepping and its first base had begun.
In `capture-bench --scenario 4x-brawl`, the rooms share a session, so each of the four uplinks then weighed as much as all the rooms together.

These are recorded plays of 300 steps, in turn, on one core of a machine so busy that most plays fell behind.

| | Plays | Worst step of a play by the wall clock, ms | Plays in which that was step 0 or 1 |
|---|--:|--:|--:|
| Lowered at the next poll | 18 | 82 to 225 | 18 |
| The same, and never raised | 18 | 73 to 250 | 18 |
| The same, with a session for each room | 18 | 30 to 107 | 5 |
| In the room's session | 18 | 20 to 102 | 1 |
| Lowered as the uplink starts | 18 | 27 to 108 | 1 |

We had also suspected the raise for a closing room, but the second row clears it. An uplink now lowers its session just before it lets its room step.
Any sooner would make opening a room wait on a process of low priority. In four pairs of plays of 120 steps, the worst step fell from between 156 and 184 ms to between 86 and 122, and was never step 0.

## Still open

- Linux lets ordinary users change sessions' niceness ten times a second in all. When many rooms open at once, some uplinks stay at 0 until a later poll. The plays above ran as root.
- A step gets most of the core, not all of it, so a few are still late. Strict priority needs privileges, or `SCHED_IDLE`, under which any busy program would starve a recorder.
- Only a process that leads its session changes the session's niceness. A re-run in a terminal does not, and in separate containers only their CPU weights count.
- Where a control group shares out the processor, as in most containers, sessions count for nothing. An uplink then stays at 8 through a press, and only the pauses help it.
