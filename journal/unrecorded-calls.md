# No call goes unrecorded in silence

## The problem

A game that called `getcwd`, `glob` or `tmpfile` had its marks "saved", and they diverged. Only the doctor said so. Others, such as `fcntl` and
`std::filesystem::remove_all`, failed in a step, since libc did not know the game's descriptors. `tests/rerun/clerk.cpp` has nine such errands, and all nine failed.

## The options

| Option | Why not |
|---|---|
| Wrap each function as someone finds it | glibc has over 2,000, so the next one is silent again |
| Accuse a build of whatever it imports | Every game with file streams imports `poll` and `iconv`, and calls neither |
| Trap system calls with seccomp | It misses what libc answers from memory, such as `getpwuid`'s buffer. It also binds the server's own code on that thread |
| **Note the call at [its gate](imports-from-libc.md), unless the import is known to be safe** | Kept |

The others were judged on paper. The room and the doctor share one list of what is safe, so a function that nobody thought of is an obstacle.
The loader sets a flag in the gate of each other import. A safe import pays one test of that flag, and `memcpy` and its like pay nothing.
The note is taken on the imports' stack, so a room and its re-run leave the same bytes on the game's.

An obstacle lasts for the room's life. A checkpoint after the call may well re-run, but not if the call left a handle in the world, and the room cannot tell.
A variable such as `environ` has no gate, so importing one is an obstacle from the start. A thread that is joined within its step used to pass. It could read a file
or allocate at any moment, and is now an obstacle too.

A press carries the reason, but a crash's mark and one made by command have no press. So each step's log has it too, and the log's piece repeats it.
A hold that includes such a step then guarantees nothing, whoever makes it.

## The everyday calls

| Calls | How |
|---|---|
| `getcwd`, `realpath`, `readlink`, `getenv`, `getpid`, `sysconf`, `uname` | One more kind of [reading](recorded-readings.md) |
| `mkstemp`, `tmpfile`, `scandir` | Made of calls that were recorded already |
| `glob` | glibc's own, given the recorded `opendir` and `stat`. Its results are copied into the world |
| `dup`, `fcntl`, `flock`, `ftruncate`, `readv`, and `openat`'s kin | On the world's table of open files |
| `copy_file` | The loader copies, and logs no byte of the file |
| `chdir` | The live process really moves. Every relative path then counts as changed |

We first meant to keep the working folder in the world, and leave the process where it was. But a `system("rm *.tmp")` or a logger would then act on another folder than the game meant.

`signal` stays an obstacle. Its result is an outside address, and a made-up one would break code that puts the old handler back.

## What the list missed

A tester tried 170 habits. No unknown call got through, but some that the list called safe had state of their own: the end-of-file flags of `stdin` and `std::cin`, `ftell(stdout)`,
a kept result of `strerror` or `localtime`, and `sscanf`'s `%ms`, which allocates outside the world. The last is now an obstacle, and the others are made the same in every process.
A logger's thread, started in an `OutsideWorld` scope as the room advises, allocated in the world whenever a step was running. Allocation now goes by the stack that asks.
A patch that dropped a lock was also given the live room's "would block". Locks now count as a file that the game writes.

Four more were mended later. `readdir`'s entries are now in the world. A write to `stdout` or `stderr` gives what a successful one would, for which `printf`
formats its text twice. An open folder takes its new path when the game renames it. The last was the format of `std::cout`, with a buffer that the game gives it:

| Option | Why not |
|---|---|
| Start it afresh in each step | A game that sets `std::fixed` once would lose it, and a redirected log would stop |
| Keep it in the world | A logger's thread that uses `std::setw` would change the hash |
| **Log it before each step, and read that only after a restore** | Kept. It takes 120 bytes a step before compression, and none while the streams are as they started |

## Still open

- An instruction such as `rdtsc` passes no gate, and is [only partly caught](unrecorded-instructions.md). A build of a95e6c1 is not watched, nor are the constructors of an engine that owns its memory. The doctor and the automatic proof find those.
- After a `chdir`, a patch that reads by a relative path starts from step 0, as for any file that the game has changed. So does one of a game that takes locks in several steps.
- The wide streams still carry the process's state, as do a stream's `imbue`, `iword` and `tie`, and `sync_with_stdio(false)`.
- An open folder goes by its path, so `openat` fails once another process, or an `OutsideWorld` scope, has renamed it. A re-run repeats that failure.
