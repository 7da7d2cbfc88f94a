# A server's OpenMP and TBB loops on lanes

## The problem

A recorded server's threads share one core. A model reviewer's frame of 70 ms ran at 30 a second plain, and at 17 with oneTBB. OpenMP was refused. A shim of 34 lines showed that the runtime's lanes work inside a server, but it had no barrier, and no reduction.

## The options

| | Why not |
|---|---|
| Record the real libraries' threads on several cores | Every shared access would need an order |
| Headers of our own for `tbb::parallel_for` | The plain program would change too, and prebuilt libraries would be missed |
| **Define the calls that compiled code makes of libgomp and libtbb** | Kept |

libgomp's manual gives the calls for regions, sections and `single`, and `libgomp_g.h` the rest. oneTBB documents its behaviour but not that interface, so its layouts come from the headers of 2021.8. Tests compare both with the real libraries.

## What each needed

- **Barriers.** A lane could only run or wait for its turn. Each member is now a coroutine on its lane's stack, and a barrier ends a round.
- **Locks.** A job that wanted a mutex which an interrupted thread had would have ended the room, in a correct program. Waiting for all holders before each loop would stall a frame behind any background work. So the member leaves its round, and the holder runs.
- **Reductions.** GCC ends one with an inline `lock cmpxchg`, and with a static schedule calls nothing first. `-fno-inline-atomics` would have slowed every atomic of the file. So the link gives such instructions a stub, in OpenMP's outlined functions only.
- **TBB.** Its tasks split by spawning, with no call between the last spawn and the work. Lanes that spin until their task exists would hog the threads, and hang the doctor's backward run. So each level of splitting is a round.
  `parallel_reduce` asks whether its sibling has finished, and no call comes before that, so it stays on one core.
- **The team's size** follows the machine's cores, since programs index arrays of that size by a thread's number.

## Figures

On a busy shared machine. An empty loop costs the tick thread 18 µs with OpenMP, and 58 µs with TBB's five rounds.
The reviewer's 150 frames took 8.2 to 8.9 s of processor time recorded, and 9.7 to 12.5 s plain, where idle threads spin. They ran in 5.2 to 7.6 s, against 5.0 to 5.3, on four cores that others used too.
`bench/loops/run` gave anything from 46% to 482% of the plain rate there, so it needs a quiet machine.

On one, [TBB missed the 90%](../docs/performance.md#parallel-loops). By reading, there are two causes. No task is stolen, so a loop lasts as long as its slowest core: plain OpenMP, which is split the same way, was as slow.
And four jobs take three rounds, between which the threads sleep, where the real libraries spin. That fits the 0.15 ms more that each of 20 loops lost.
The next steps are a short spin in `JobThreads`, and more members than cores. The second must keep each member's slot below the arena's size.

## What went wrong

| Found by | Fault | Cure |
|---|---|---|
| A test | A member that had waited for a lock went on without the new round's turn | It takes it again |
| A test | `parallel_invoke` spawns before it works, and `parallel_for_each` waits inside a task | One list of tasks for each thread |
| A test | `-fopenmp` joined libgomp's archive into a server's shared library | An empty archive comes first |
| A model tester | Marks diverged with `combinable` or a concurrent container | They are refused. Stubs on their atomics would not do, since they also read plain pointers that another job may be changing |
| The same | A job that watched the clock, or spun for a later job, hung | Its own clock moves after 10,000 looks. The spin ends the room, with a message |
