# The re-run's hot path

## The problem

A re-run of the reference room is 600 ms of game, and everything else is ours to remove. The game is
a stored build, so it needs a process of its own. Two builds link at one address, so a patch needs
two. And checks and comparisons must see the world after every step.

Figures are medians of 5 to 9 runs on a shared 32-core AMD EPYC virtual machine with a load average
of 35 to 45, against three recorders over TLS in one network namespace. The mark is from
`synthetic-room --unpaced --players 64 --world-mb 40 --unique-percent 25 --step-cpu-ms 2
--dirty-kb-per-step 16 --steps 1200 --mark 1150 --lead-steps 300`.

## The game runs ahead of whoever looks at it

The first plan was to share the world's memory with the parent, and stop the game after each step
while the parent read it. Instead the child maps the world copy-on-write, and sends the pages that
each step changed. The parent writes them into the shared file, which the child no longer sees for
those pages. The parent's view is then always exactly one step, a crash cannot spoil it, and the game
never waits.

| 300 steps, wall time | One step at a time | 128 steps ahead |
|---|---|---|
| Plain | 757 to 784 ms | 757 to 768 ms |
| With a check that reads 3,000 records a step | 1,286 to 1,474 ms | 791 to 831 ms |
| Patched | 1,562 to 1,607 ms | 856 to 870 ms |

The first column is `kStepsAhead = 1` in `src/rerun/replay/replay.cpp`. It also makes the two builds take
turns, which a careful lockstep would not, so the last row flatters the winner. The guess that
running ahead would speed up a plain re-run was wrong: a wake-up for each step costs almost nothing.

The price is paid by rooms that write many pages. At 100 kB scattered over 1,500 pages a step, a
patched re-run took 2.6 s against 1.6 s for a plain one, which sends no pages.

The same pages make the web page's timeline: a worker keeps each step's change as a compressed XOR,
which leads either way. Crossing all 900 steps of an Ashfall Rally window took about 100 ms, against
780 ms to re-run them.

## Patched re-runs

A profile showed two costs that a plain re-run lacks, and 24a4f8a has both changes. The figures are
medians of three to five alternating runs at a load average of 20, and include the move to X25519, which
is the only change to a plain re-run: 754 ms became 732.

| Cost | Change | Before | After |
|---|---|---|---|
| The patched process started after the restore, and then took 45 ms to find memory | It does both during the restore | 797 ms | 774 ms |
| At 1,500 pages a step, the parent spent 1.8 s receiving whole pages | Only changed 64-byte lines are sent | 2,638 ms | 1,803 ms |

We expected 50 ms more from the first. It gains no more than the plain re-run did, so its worth is not
shown, and on one core nothing changed (1,435 and 1,445 ms). The second costs the child a copy of each page
that it has ever sent. What remains in a heavy room is hashing the whole world in each step.

The first change also made the web page's patched timelines and `--serve --build` abort, since it missed
those two callers. A test of the timelines caught it after it had landed (c658a74).

## Restoring

Fetching and restoring 40 MB on one core took 104 ms from start to exit. SHA-256 was the largest
single part, at 14 ms, and stays, since a re-run trusts no server.

| Tried | Result | Kept |
|---|---|---|
| Keep freed buffers in the heap (`mallopt`) | 8,400 page faults became 4,000; 110 ms of CPU became 92 in one run of each | Yes |
| Unpack chunks on three more threads (fe0e81d) | 93 to 105 ms became 80 to 91, for 40 ms more CPU. A 400 MB world went from 660 to 485 ms | No |

The threads save 2% of a re-run where cores are idle, and nothing on a one-core machine. They came back in
ee67cee, only where there are spare cores, once a whole restore was left to patches and views: a cached 400 MB
world then took 260 ms on two cores, against 500. A plain re-run now [restores on demand](restoring-on-demand.md).

## Fetching

Splitting the objects evenly would make every re-run as slow as its slowest holder. Each holder is
instead given 1 MB at a time as it answers, and an idle one repeats any request that is 50 ms old.
Nothing has to decide that a holder is dead.

A mark is acknowledged before its shortcut has arrived. The re-run fetches the base's chunks, which
the shortcut shares, and asks again for the rest every 10 ms. It gives up after 1 ms for each step
that the shortcut saves, which is half of what the reference room takes to play them.

## The sandbox is always on

Only workers had to be confined, but a second code path would have been the less tested one. The
library's constructors run inside `dlopen`, so the filter must be in place before the loader opens
the file, and seccomp cannot read a path. Namespaces and Landlock are not available everywhere. The
filter therefore traps `openat`, and a signal handler answers from descriptors opened beforehand.

## What the tests caught

- A check that passed on the handed-over world counted as exercised on the patch, so a patch in which
  nobody gets hit was proved.
- The original was stopped at the first difference to save a core, which hid a recorded crash later on.
