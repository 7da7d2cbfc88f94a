# Telling recording's cost from a machine's stalls

## The problem

The gate was a count of steps over 2 ms, and it failed every run on virtual machines, as [the fleet's](fleet.md#the-tick-gate) did. A stall of the
machine is charged as processor time to the thread that it meets. Allowing as many slow steps as an unrecorded room had was no cure: that room uses
less processor time, so it meets fewer stalls, and a real fault once in a million steps would hide among them.

## The choice

No one measure does it, so there are [four](../docs/internals/tick-gate.md). A least of three plays removes stalls, but also anything that a timer sets off.
Counts of faults, system calls and bytes see that, and no stall changes them. A padded control covers what is frequent and uncounted.

Two faults are planted in `tests/broken`. One run each of the reference scenario, 90 steps, on a shared 32-core machine at a load of about 80:

| Build | Least, µs | Priced, µs | Slept, µs | Gate |
|---|--:|--:|--:|---|
| Sound | 130 | 62 | 0 | Held |
| Hashes 66 MB once, on a timer | 4,006 | 14,670 | 0 | Failed |
| Faults on a page that the kernel has locked | 23,955 | 69 | 20,516 | Failed |

Part 2 fails on one step, however long the run, and a unit test gives it one in a million. Part 3 saw neither fault: three plays cannot give p below 0.125.

## What it cannot see

- Rare work that makes no fault or system call, hashes nothing and never sleeps. A loop of arithmetic once in a million steps looks like a stall.
- System calls that libc makes by itself, as for `malloc`. The linker counts only those of the program's own code.
- A byte is priced as if cold and scattered, so long runs are overpriced: the 14.7 ms above took 4 to 6.

## A real game's dearest step

Part 1 read 3,000 µs for Brawl, and as much for its unrecorded control, of which up to 1,500 is the control's padding. We suspected that Lua's collector ran in
other steps when unrecorded. It does not: the long steps are the same ones in every play. It is the machine. Brawl waits for memory, and the same step took from
2.1 to 7.5 ms. A least of three removes rare stalls, but here the fast plays are the rare ones, and among 300 steps one always has a fast unrecorded play and no fast recorded one.

So Brawl is also played nine times beside an unrecorded twin, which takes the same step half a period later on the same core. The figure is the dearest step's median excess.

| Beside a twin | µs |
|---|--:|
| Another unrecorded room, two runs | 271, 682 |
| Hashes 66 MB once, on a timer | 5,781 |
| Faults on a locked page | 33,856 |

It does not replace the least of three, and both must hold. A review found it less strict in two ways: four recorded rooms on a core become two and two twins, and
a twin may be slowed by the room's background work. It did show what was ours: 3,300 to 3,500 µs in the collector's steps, which [the working set](working-set.md) mostly cured,
and 2,000 to 3,200 in step 0, which has marks and cold code.

## Timing repair without loading the gateways

The driver timed repair by listing every mark, 53,000 on the fleet, as often as twice a second. Two existing filters, by holder and by state, would have
been cheap. But two questions can go to two gateways, of which only one has noticed the loss, and the repair would look done. So there is one new filter,
`--short-without`, which leaves the destroyed machines out whatever the gateway believes. Its gain on a fleet is not measured here.
