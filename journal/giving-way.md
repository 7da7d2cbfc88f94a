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

## Still open

- A step gets most of the core, not all of it, so a few are still late. Strict priority needs privileges, or `SCHED_IDLE`, under which any busy program would starve a recorder.
- Only a process that leads its session changes the session's niceness. A re-run in a terminal does not, and in separate containers only their CPU weights count.
