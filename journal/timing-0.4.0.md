# Timing 0.4.0

## The new features, through each interface

**The question.** Each feature had been timed by its author, mostly through the command. Is any much slower through another interface, or on a large input?

`bench/features/run` ran once at 2f44c9d2, on a shared 32-core computer at a load of 36 to 68. Its inputs were written for this, and nothing was tuned to them.
Cells are seconds for the small input and the large one. Lists are medians of five, and the rest single runs. The page's times include the browser's own.

| Feature | Small; large input | Command | API | Page |
|---|---|--:|--:|--:|
| A search for part of a word | 200; 20,000 marks | 0.010; 0.012 | 0.009; 0.011 | 0.23; 0.25 |
| Listing quotas | 1; 200 | 0.007; 0.012 | 0.001; 0.004 | None |
| Setting one | The same, with 200; 20,000 marks | 0.012; 0.040 | 0.005; 0.093 | None |
| Listing hooks | 1; 16 | 0.008; 0.007 | 0.001; 0.001 | None |
| Testing one | The same | 0.016; 0.013 | 0.007; 0.005 | None |
| From an edit until every hook, just added, is told | The same | | 0.93; 0.77 | |
| Signing in, with the provider's pages | 1; 1,000 groups | 1.5; 1.3 | | 1.6; 1.6 |
| `marks`, signed in | The same | 0.010; 0.007 | | |
| `upload` | 2; 196 MB | 0.14; 2.3 | | |
| The same again | | 0.02; 0.40 | | |
| A new build's verdict on a worker | | 0.27; 3.2 | 0.27; 2.6 | 0.55; 3.4 |
| The same on the command's machine, from a file | | 0.35; 1.0 | | |
| The same by an upload's id | | 0.31; 2.8 | | |
| One changed file's verdict | The game reads 1; 5,000 files | 0.12; 0.77 | | |
| A changed folder's verdict | 4; 20,000 files of 100 MB | 0.12; 2.1 | | |
| The same on a worker | | 0.12; 3.8 | 0.10; 2.8 | 0.22; **38** |
| Opening a hot mark | A world of 2; 200 MB | 0.03; 0.51 | 0.05; 0.50 | 0.16; 0.76 |
| Opening a cold one, in folders | | 0.04; 0.83 | 0.05; 0.92 | 0.18; 1.6 |
| `export`: hot, and cold | | 0.02; 0.24, and 0.02; 0.49 | | |
| Until the progress has the window's result | 10,000; 108,000 steps | | 0.26; 0.26 | 0.54; 0.53 |
| Asking for the progress | | | Under 0.001 | |

A search over a million marks and a cold mark in a bucket have [figures of their own](../docs/performance.md#years-of-data). A new hook's first event is slower than the usual 50 ms, which was not traced.

### The worst gap: a large folder in the page

The page made one blob of all the files, and read that in parts of 4 MiB: once to hash them, and again to send them. A probe in the same Chromium, on the same folder, at a load of about 70:

| Step | Seconds |
|---|--:|
| The browser lists the folder | 7.4 |
| The files' sizes | 7.1 |
| Making the blob | 2.9 |
| Reading its parts in turn | 13.1 |
| Reading them side by side | 1.9 |
| Reading each file by itself, 32 at a time | 6.0 |

So the page now reads the files once, in 32 groups side by side, and keeps the bytes in memory. That needs the limit of 512 MiB to be checked first, which also gives a quick refusal.
The verdict then took 28 s in two runs, at loads of 70 and 120, where it had taken 38 s at a load of 40. **So the gap is narrowed, and not closed.**
The listing and the sizes are the browser's, and take half of that. Next, try taking each size from the bytes that were read.

## Beside 0.3.0, on a quiet computer

bddffc7f and f91d51ab took turns, three runs each, on a 32-core AMD EPYC virtual machine. Runs are in order here.
**The benchmarks shared the machine,** each on cores of its own: `brawl.toml` had 16, and each room of `capture-bench` and each trial of `bench/rooms/run` had one. `heavy.py` ran afterwards, on ten cores for each room.
The cores waited 746 s for their host in the second run of 0.3.0, and 33 s in the first of 0.4.0. In the others it was under 3 s.

| | 0.3.0 | 0.4.0 |
|---|--:|--:|
| `brawl.toml --scale 0.25`, 30 presses: G, s | 1.53; 2.00; 1.59 | 1.50; 1.53; 1.59 |
| F8-to-rerun: median, s | 1.05; 1.82; 1.11 | 1.30; 1.29; 1.33 |
| Its p99 | 2.49; 3.90; 2.58 | 1.85; 2.09; 2.48 |
| Recording CPU, % | 7.1; 9.6; 7.3 | 6.1; 6.6; 6.4 |
| Added to a step, against an unrecorded twin: p99.9, ms | 6.9; 32; 6.1 | 8.2; 6.3; 6.0 |
| Steps with over 2 ms added by that measure, of 61,000 | 7,672; 10,195; 7,213 | 6,927; 7,223; 6,566 |
| The dearest step as priced, ms | Under 1.5; 2.2; under 1.5 | 4.5; 2.7; 3.4 |
| `bench/rooms/run`: late steps with 9 recorded rooms, % | 0; 30; 0 | 0.25; 0.02; 0.04 |
| With 10 | 0.05; 48; 1.7 | 2.4; 21; 20 |
| With 11 | 0.63; 99; 5.4 | 22; 31; 28 |
| With 14 unrecorded | 0; 97; 3.1 | 0.14; 0; 0.04 |
| `capture-bench`, the reference room: dearest step, µs | 121; 130; 112 | 137; 131; 127 |
| Scattered writes | 422; 533; 450 | 458; 482; 496 |
| Brawl beside twins | 1,530; 2,858; 1,899 | 1,032; 1,155; 1,146 |
| Brawl with no twins: CPU, %, and fork's | 3.4, 7.6; 6.7, 11.3; 3.5, 9.8 | 5.5, 9.3; 4.3, 8.9; 4.5, 8.6 |
| Bytes, kB/s, where the peer has 152.6 | 87.3 in each | 88.3 in each |
| To an unmarked moment, s, where keyframes take about 0.8 | 0.94; 1.23; 0.83 | 0.87; 0.93; 1.03 |
| Rooms' logs for a core | 6,822; 4,719; 6,670 | 6,106; 6,376; 5,965 |

Every run of `brawl.toml` failed the Tick gate, and held the others. So Brawl's slowest presses are quicker than in 0.3.0, and its typical one a fifth slower. Neither that nor the dearer priced steps were traced.

`heavy.py` is new, so it has no column for 0.3.0. Each cell is the mean of two re-runs, and its G includes recording. The worst of each pair was not kept.

| Seconds | Scattered | Sweep | Brawl |
|---|--:|--:|--:|
| G | 4.7; 4.5; 4.5 | 3.4; 3.2; 3.2 | 6.1; 5.1; 5.2 |
| Eight cores: a new mark | 1.36; 1.43; 1.30 | 2.16; 2.14; 2.08 | 1.90; 1.92; 1.88 |
| An old one | 1.48; 1.16; 1.13 | 2.22; 1.95; 1.94 | 1.65; 1.40; 1.47 |
| Eight workers: a new mark | 1.62; 1.37; 1.32 | 2.09; 2.11; 2.09 | 1.93; 1.74; 1.61 |
| An old one | 1.46; 1.40; 1.46 | 2.17; 1.97; 1.99 | 2.18; 1.57; 1.51 |

### Why ten rooms no longer fit a core

Their late steps nearly all come between the 10th and the 25th second, while their first bases go out. After that ten rooms fit as before.
We guessed at two raised priorities, and switched each off in turn, on a shared computer at a load of about 90. Cells are the late steps after the first 10 s, of 6,000, in four runs on changing cores.

| | Late steps |
|---|--:|
| 0.3.0, two runs | 0; 0 |
| 0.4.0 | 4,010; 2,432; 47; 124 |
| A starved uplink is not raised | 42; 22; 80; 1,664 |
| A recorder with little to do is not raised | 0; 0; 0; 37 |

The runs are noisy, but point to the recorder, which [has the steps' priority for a tenth of a core](slow-holders.md). This benchmark puts three recorders on the core, so three tenths are raised, where a machine of the fleet has one.
That priority makes acknowledgements quicker on a fleet, which this benchmark does not show, so it stays. The next step is to leave the intake of first bases out of what is raised, unless a press waits.

## The reference room

`reference.toml` was cut to 120 s, with its full disks. The commits took turns on a 32-core AMD EPYC virtual machine that did nothing else, each with its own driver. Runs are in order here.
Each has 221 ordinary presses, and 19 in the first 10 s, whose p99 is their worst.

### Beside 0.3.0

c3c16d8c is the release but for a few last mends. Every gate held, without part 3 of Tick, except in its third run. That failed Tick, with a step priced at 12 ms.
The cores waited 457 s for their host in that run, and under 5 s in every other. It was not run again.

| | bddffc7f | c3c16d8c |
|---|--:|--:|
| F8-to-rerun of ordinary presses: median, s | 0.40; 0.41; 0.40 | 0.40; 0.40; 0.56 |
| Its p99 | 0.82; 0.89; 0.97 | 0.53; 0.59; 1.66 |
| In the first 10 s | 5.95; 1.81; 1.57 | 1.62; 1.47; 2.98 |
| Acknowledgement of ordinary presses, p99, ms | 22; 25; 65 | 18; 93; 101 |
| A patch's verdict, p99, s | 1.10; 1.12; 1.16 | 1.14; 1.15; 2.72 |
| An unmarked moment restored, the worst, s | 2.3; 2.1; 2.1 | 2.3; 2.2; 3.2 |
| Added to a step, p99.9, µs | 239; 269; 330 | 232; 245; 2,780 |
| Steps with over 2 ms added, of 457,000 | 2; 0; 0 | 0; 0; 822 |
| Late steps | 9; 0; 0 | 0; 0; 1,819 |
| Recording CPU of a room, % | 1.09; 1.23; 1.22 | 1.11; 1.20; 1.58 |
| Recording memory, MB | 50; 51; 51 | 52; 51; 51 |
| Bytes written, against naive, % | 4.9; 5.0; 5.0 | 5.0; 4.9; 5.0 |

On a calm host, the slowest ordinary presses take a third less time than in 0.3.0, and still miss 0.5 s. The typical press, and what recording costs, are the same.

### Beside the baseline

91dbf149 is from shortly before that. Every gate held in its runs, without part 3 of Tick. The baseline's first run failed the Tick gate of its day.

| | 389ed7a | 91dbf149 |
|---|--:|--:|
| F8-to-rerun of ordinary presses: median, s | 0.87; 0.87; 0.85 | 0.40; 0.40; 0.39 |
| Its p99 | 4.36; 0.93; 0.91 | 0.54; 0.53; 0.499 |
| In the first 10 s | 13.4; one press shortened; 5.5 | 1.40; 1.26; 1.20 |
| Acknowledgement of ordinary presses, p99, ms | 1,840; 44; 43 | 19; 19; 17 |
| A patch's verdict, p99, s | 1.16; 1.23; 1.25 | 1.17; 1.19; 1.09 |
| An unmarked moment restored, the worst of 67, s | 7.5; 3.0; 3.5 | 2.2; 2.1; 2.0 |
| Added to a step, p99.9, µs | 246; 596; 592 | 245; 246; 200 |
| Steps with over 2 ms added, of 458,000 | 101; 0; 0 | 0; 2; 0 |
| Late steps | 1,049; 384; 236 | 0; 0; 4 |
| Unhashed steps | 0; 11; 5 | 0; 0; 0 |
| Recording CPU of a room, % | 0.96; 0.83; 0.77 | 1.21; 1.25; 1.10 |
| Recording memory, MB | 88; 84; 83 | 51; 51; 51 |
| Bytes written, against naive, % | 3.8; 3.8; 3.9 | 5.2; 5.0; 5.1 |

So a press takes under half the time, and a room pays about two fifths more processor time and a third more bytes.

## The package

`./run demo` and `./run package` passed in a clean clone, with a warm compiler cache and the packages already installed.
The .deb's files and the tarball were then each unpacked elsewhere, and the clone was deleted. Each built Ashfall and its fix, ran a cluster over TLS, and went from F8 to a proof, with a hook and two cold stores in folders.
`tickrec` needs only libc and libm to start. The .deb was not installed by `apt` on a bare system.
