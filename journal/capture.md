# Hashing every step within 2 ms

## The problem

Every step needs a hash of the whole world, and recording may add 2 ms to a step. Hashing 40 MB takes
1.3 to 4.5 ms on our machines, depending on who else is using the memory bus. Tracking written pages
costs 2.2 µs a page, which is cheap for a light step and 22 ms for one that rewrites the world.

The escape described here swapped two views of a shared file. It now [lifts protection in place](private-world.md).

## The contenders

All four are in `bench/capture` (added in ec6022b, measured at 3338b63), and stay there as peers. Each
also keeps checkpoints. The figures are microseconds of the tick thread's CPU added to the worst of 900
steps a room, then all recording CPU as a share of one core. The machine was a shared 32-core EPYC
virtual machine, at times saturated by other work.

| Scenario | Tracked, bounded escape | Scan in idle time | Declared writes | Fork and hash |
|---|---|---|---|---|
| Reference | 453, 0.3% | 517, 6.6% | 31, under 0.1% | 4,918, 7.8% |
| 300 hot pages | 534, 0.5% | 46, 6.6% | 128, 0.2% | 5,409, 8.1% |
| 250 scattered | 1,097, 3.1% | 532, 7.1% | 281, 1.2% | 6,779, 8.0% |
| 1,500 scattered | 632, 5.8% | 152, 7.5% | 1,207, 3.4% | 6,057, 5.7% |
| Whole world every tenth step | 1,126, 3.3% | 522, 8.7% | 2,090, 1.7% | 2,248, 4.4% |
| Four rooms of 1,500 on one core | 774, 5.6% | 576, 6.2% | 2,478, 3.3% | 6,478, 5.6% |
| 400 MB, light (300 steps) | 337, 54% | 575, 66% | 12, 0.1% | 38,984, 51% |
| 400 MB, rewritten (300 steps) | 1,306, 66% | 1,258, 71% | 18,584, 8.4% | 40,622, 55% |

On a quieter machine the reference room's worst step was 106 µs, against fork's 1,812.

Fork breaks the 2 ms. Declared writes are the cheapest, but one forgotten declaration spoils hash and
checkpoint silently, and a rewrite breaks the 2 ms too. The scan keeps the 2 ms but costs twenty times
the CPU in the reference room, and needs idle time after every step: it ran while the machine was
busiest, and left 78 of 3,600 steps unhashed with four heavy rooms. So tracking is the default and the
scan is its escape and its fallback.

## What closed the gap

The prototype left up to 18% of steps unhashed with four heavy rooms on one core.

- **Priority.** Its scanner ran at idle priority. With one busy process beside the four rooms, as when
  the machine runs a re-run, that left 1,135 of 1,200 steps unhashed. `SCHED_BATCH` at the tick
  thread's niceness left none. With the core to themselves, the two did equally well.
- **Wall time.** At equal priority, waking the scanner could cost the tick thread its turn: 3.3 ms at
  p99 before the step's messages could leave. The scanner now sleeps 150 µs first.
- **Budgets in CPU time.** With wall-clock deadlines, one preemption spent a step's whole allowance.
- **Not returning to tracking blindly.** A scan that is cut short can only go on under tracking, so the
  first version always went back. A starved heavy room then paid for the escape again and again, and
  reached 1.9 ms added. The part that was scanned now serves as a sample.
- **Huge pages** for the open view took a scan from 3.9 to 2.6 ms, and four heavy rooms from 7.1% to
  5.4% of a core each. They are taken only where some are free.

## Wrong guesses and dead ends

- We expected swapping views to move whole page tables. The kernel does that for the open view
  (1 µs a MB) but walks a tracked one entry by entry (4.3 µs a MB), so a 400 MB world takes 2.1 ms to
  escape. `UFFD_FEATURE_EVENT_REMAP` would avoid the walk, but makes `mremap` wait for another thread,
  so it was not tried. Only the start of a large world is tracked, and that is why one costs so much CPU.
- Prefetching the next page made a scan slower: 4.6 ms against 4.0.
- We expected the uplink's sending to starve the scanners after a mark. Lowering its priority made no
  difference that stood out from the machine's noise. It was kept, since the order is the intended one.

## Still open

Four heavy rooms with real uplinks, on one core of that busy machine, left 0.01 to 0.5% of steps
unhashed, mostly next to steps that began late. One early trial had seven steps over 2 ms, up to
2.9 ms, while thirteen other trials ran beside it; it did not recur with instrumentation on. Twice, in
such runs, the tick thread slept for 3 to 5 ms inside a step. The kernel had been migrating pages, but a
trace of later runs caught no such sleep, so that cause is a guess. [Later traces](slow-steps.md) found it and one more.
