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

On one, TBB missed the 90%. Two changes followed, at 72f783c5: job threads spin for up to 2,000 pauses between a server's rounds, and a TBB team has four members for each core, up to 16.

| Recorded against plain, %: median; range of six runs | One loop in a frame | 20 loops |
|---|--:|--:|
| TBB before, beside other benchmarks | 88; 76 to 96 | 76; 65 to 85 |
| TBB after, at ee8e3fa6 on a machine of its own | 88; 85 to 93 | 84; 74 to 89 |
| OpenMP before | 102; 90 to 120 | 96; 74 to 116 |
| OpenMP after, 12 runs at aa72ae87 and ee8e3fa6 | 99; 85 to 124 | 89; 78 to 120 |

The machines differ, so the spin's gain is not shown by itself. **A wrong guess** was that the team had four members. It goes by the machine's 32 cores and not by the benchmark's four, so it had 16 already.
More members therefore change nothing here. They are for uneven loops on machines with under 16 cores, and have a test but no figure.

**What stands in the way.** Recorded, both libraries' frames run at 43 to 49 a second. Plain TBB reaches 54, and plain OpenMP 40 to 53, so the gap is what stealing gains.
On one core the recorded program took 8% more processor time than the plain one for 40 frames, with its start. And with 16 equal members on four uneven cores, each core idles for half a member on average, which would be an eighth.
The next step is members that shrink towards the end, so that the last ones are small. It needs a partitioner's tree to be cut unevenly.

## What went wrong

| Found by | Fault | Cure |
|---|---|---|
| A test | A member that had waited for a lock went on without the new round's turn | It takes it again |
| A test | `parallel_invoke` spawns before it works, and `parallel_for_each` waits inside a task | One list of tasks for each thread |
| A test | `-fopenmp` joined libgomp's archive into a server's shared library | An empty archive comes first |
| A model tester | Marks diverged with `combinable` or a concurrent container | They are refused. Stubs on their atomics would not do, since they also read plain pointers that another job may be changing |
| The same | A job that watched the clock, or spun for a later job, hung | Its own clock moves after 10,000 looks. The spin ends the room, with a message |
