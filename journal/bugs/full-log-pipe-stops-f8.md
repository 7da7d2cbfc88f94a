# A log that nobody read stopped a room's presses
Kind: hang. State: fixed.

**Found by** a model tester, after public reports of stalled log collectors.

**How it showed.** A room's standard error was a full pipe, and one of five recorders died. The uplink blocked in its warning, and saved 0 of 2 later presses.

**Cause.** Every line was written on the calling thread, which in a service is its only loop.

**Fix.** `base/log_output` is the one way to standard error for logs, failed assertions, a service's last error and `tickrec record`'s own lines.
It first tries `pwritev2` with `RWF_NOWAIT`. What that does not take goes to a thread, behind at most 256 kB. Later lines are dropped whole, and one line in their place counts them.

| Other way | Why not |
|---|---|
| `O_NONBLOCK` on standard error | The game and its shell share that flag |
| `poll`, then write | A room and its uplink share the pipe, so the room found may be gone. A frozen file system always polls as ready |
| Always queue | A killed process would lose its last lines, which are those that matter |

Files, terminals and older kernels' pipes refuse `RWF_NOWAIT`. There the caller waits for the thread's write: at most 50 ms at once, and 1% of the time after that.

**Cost.** A thread for a second after each line to a file. A process whose log is stalled takes a second longer to exit. What the game itself prints still blocks the game.

**Test.** `src/base/log_output_test.cpp`, with a pipe, a socket and a terminal.
