# A server that crashed as a container's first process left no mark
Kind: loss. State: fixed.

**Found by** a model reviewer, with a PID namespace whose disk goes with it.

**How it showed.** No mark, in 2 of 2 runs. The last 31 steps were gone, and `sessions` called the session `ended`.

**Cause.** `tickrec record` was itself the process that crashed. The kernel then killed the rest of the namespace, with the uplink. A shell or an init as the first process, a systemd unit and a CI job all do the same.

**Fix.** `tickrec record` forks, and the server runs in the child. The first process passes signals on, reaps orphans, and ends as the child did. Until then it waits for a pipe that the uplink holds.
The uplink exits once everything is saved. If that takes 10 s, or 60 s while three recorders are keeping up, it closes the pipe as soon as no mark is in memory alone.

| Other way | Why not |
|---|---|
| Wait in the crash handler | It keeps the process's id, but misses `SIGKILL` from the out-of-memory killer, and keeps the server's ports |
| Fork only as process 1 | `docker run --init` and `sh -c` lose the mark in the same way |
| Wait for all children | The sender of unsent sessions may run for days |
| Give the child its own process group, so that it gets no signal twice | It could not read the terminal, and systemd signals every process anyway. So the host pairs the two copies by their sender |

Each report now says whether its room was still running. A session that nobody streams, and whose newest report says so, is shown with `no end` and its last stored step. So is one with steps and no report yet.
The cluster makes no mark of it: a partition looks the same, and would fill the share.

**Cost.** One idle process. A debugger or `SIGSTOP` must be given the child. Started under a debugger, `record` does not fork. With the cluster down, a crashed server restarts 10 s later.

**What it does not cover.** A game's own server, with the room SDK, that is a container's first process. Its `unsent` folder must be a volume.

**Test.** `tests/e2e/servers/test_supervisor.py`.
