# A container's limits

## The problem

Everything was sized by the machine. A model tester put tickrec into control groups:

| Limit | What happened |
|---|---|
| 0.6 core, for a game that needs 0.36 | Steps missed their slot after presses, and `show` said "0 over 2 ms" |
| A worker with 0.1 core | It offered the host's idle cores, and re-runs took ten times as long |
| 1,226 MB | A batch used 2,049 MB |
| A few processes | The worker exited |

## One reader

`base/container` finds the process's groups in `/proc/self/cgroup` and `mountinfo`, and takes the tightest limit from the mount's top down to its own group.
The files' meanings are from the kernel's `cgroup-v2.rst`, `cgroup-v1/*.rst` and `sched-bwc.rst`. Only version 1 was run on a real kernel. Version 2 was tested on files of its form.

Jobs, scanners, job threads, later segments and a worker's spare cores all go by it. `batch` and `rebase` also wait for a `MemoryTurn`, of 2.25 worlds for each play. The batch above now peaks at 829 MB.
Under a limit, so do a worker's plays and verifications, and a sweep's pieces. Plays are processes, so a turn is a lock on bytes of one shared file, which the kernel frees if the play is killed.

A worker's spare cores were at first only capped by its quota. On a full machine of 32 cores, the other worker then also offered about a tenth of a core, and the batch was shared evenly: 43 s against 4.4 s.
So a worker now counts at least 5% of each core that it may run on.

## Pacing the uplink

A quota is spent by whoever runs first, and then the whole group stops until the period ends. Niceness changes nothing. The uplink packs on several threads, and so can spend a period's slack in a few milliseconds.

| Way | Judged |
|---|---|
| A child group with its own quota | A container may not write its groups |
| A check between pieces of work | Each loop would need one, and a new loop would forget it |
| The room stops and continues its uplink | The server would get a `SIGCHLD` each time, and old rooms would not do it |
| One timer for the whole process | It stops one thread, and before Linux 6.4 usually the idle main one |
| **A timer of processor time on each thread** | Chosen. Its handler sleeps while the group has used over 75% of its quota in the last period |

The period's phase is not published, so the window slides. The uplink always gets 8% of the quota.

Steps of 1,051 that missed their 33 ms slot, with a press every 5 s, a 40 MB world and cgroup v1. The machine's load was about 55 on 32 cores, so these are rough:

| Game's step, quota | Unrecorded | 0.3.0 | Paced | Periods stopped: 0.3.0, paced |
|---|--:|--:|--:|--:|
| 12 ms, 0.6 core, two runs | 0 to 1 | 19, 21 | 0, 2 | 28, 2 to 3 |
| 2 ms, 0.25 core | 0 | 14 | 2 | 32, 16 |
| 12 ms, 0.45 core | 0 | not run | 8 | not run, 86 |

The first three presses were acknowledged in 5 to 12 ms, against 4 to 10 ms before.
With a quota of only 1.25 times the game's need, the uplink's least part and the kernel's 4 ms tick no longer fit. So the manual asks for 1.5 times, and each report counts the stops, which `show` prints.

## What is left

- A worker's views for the web page, and the step 0 that it makes for a young room, take no turn. Turns do not know who is more urgent.
- A turn goes by the world's size at the session's start, which a growing world passes.
- A quota that changes while a room runs is not followed, and the sender of unsent sessions is not paced.
- The room's own scanning and copying are not paced, since a step's hash cannot wait.
