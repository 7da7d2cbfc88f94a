# Slow steps on the whole system

`capture-bench` kept the 2 ms and whole runs did not. We timed each phase of each step, sampled the processors
with `perf` at 4 kHz, and took the kernel stack of every sleep inside a step with `bpftrace`. There were four
causes. Two were removed at once, and [the page locks](private-world.md) later.

## Waiting for other processors: removed from light steps

In a small reference run, all four steps over 0.5 ms were slow in the phase that lists and protects pages. The
three that were sampled there were spinning in `smp_call_function_many_cond`, under `PAGEMAP_SCAN`: a TLB
shootdown, waiting for a virtual processor that did not answer. That counts as processor time, which is why
the steps looked neither blocked nor busy with anything.

A thread now protects between steps (7fe2689). In alternate runs of 40 rooms, 102,000 steps each, at a load of
24 to 55, that phase's worst went from 1,502 and 1,156 µs to 157 and 209 µs.

## Fresh pages: removed from light steps

The uplink prepared the log's pages in its own page tables, so the tick thread faulted on each, and allocated
them if the uplink was frozen (7fe2689). The first step allocated its buffers (786352c). We never caught such
an allocation stalling, so the guess about the hypervisor is still a guess. An escape allocates about 24 page tables.

## Page locks

Every blocked step that we traced was in a page fault. None waited for `mmap_lock`, our first suspect.

| Waits in | For | Unrecorded rooms too? |
|---|---|---|
| `migration_entry_wait` | `kcompactd`, moving the page | Yes |
| `do_wp_page`, for the page's lock | `kdamond`, sampling the page | No: only a tracked write takes that lock |

While the kernel was compacting, 34 of 86,894 recorded steps slept, and 9 of 88,095 unrecorded ones beside them.
Otherwise it was 20 of 408,000 against none. Most sleeps are about 0.1 ms. On a busy core the tick thread may
have preempted the holder, and then waits a time slice: 10 of 82,325 steps passed 2 ms on one-core machines.

Only a room that does not fault is safe. Leaving up to 768 written pages open would do that for the reference
room, and for no game with a larger working set. One run each of `capture-bench`'s reference room, at a load of 6:

| Written pages are | Added, median and worst, µs | CPU |
|---|--:|--:|
| **Protected again** | 72, 170 | 0.3% |
| Left open, and hashed by the scanner | 78, 194 | 0.7% |
| Left open, and hashed on the spot | 123, 263 | 0.4% |

The second reports a light step's hash late, against the SDK's promise. The third was built, for up to 12 blocks
(9a266e2), and its rooms stopped faulting. But with 24 rooms of each kind side by side, at a load of 60 to 110,
the steps' processor time less the arithmetic was 903 µs at p99.9 against 626, and 1,696 at worst against 829. It
was taken out. [On one-core machines](fleet.md#the-tick-gate) it had an eighth of the slow steps, and twice the p99.9.
The cure was [a private world](private-world.md).

## Other rooms' scans

In `faults.toml` the slow steps are Ashfall's, and the time is in the game's own code, which waits mostly for
memory. Recording's own part is about 0.13 ms. The other 24 rooms each read 40 MB after every step. These are
runs of its first 22 to 25 s, without faults, three of each, on quiet 32-core machines:

| The 24 rooms | Ashfall's steps over 2 ms, of 5,200 to 5,900 | Its p99, µs | Their own, of 15,500 to 17,700 |
|---|--:|--:|--:|
| Scan | 4, 2, 3 | 1,290 to 1,350 | 0, 0, 0 |
| Write in clusters, so do not scan (for diagnosis) | 0, 0, 0 | 770 to 890 | 0, 0, 0 |
| Scan with non-temporal prefetches | 13, 8, 64 | 1,330 to 2,150 | 1, 0, 0 |
| Scan with pauses | 4, 13, 11 | 1,330 to 1,520 | 1, 0, 0 |
| Track 24 MiB and scan the rest | 3, 0, 1 | 730 to 870 | 7, 6, 0 |
| Track all, at 0.8 ms a step | 3, 0, 0 | 715 to 740 | 9, 0, 0 |

The last two ran on another machine, whose processors waited 30 and 38 s for their host in the first runs.
Unrecorded copies beside the scanning rooms (`--with-control`) had 0, 1 and 2 slow steps where the recorded had
1, 4 and 4, so the control does not excuse them. Running the twin on its room's processor did not help.

Tracking looked best, and was built (c54ccb1). Two whole runs had 1,250 and 10 slow steps. In the
first the machine was slow throughout, and 618 were the tracked rooms' own: 0.8 ms leaves too little margin.
On a busy machine their 313 faults a step also met page locks, 9 times in 42,500 steps. It was taken out (c16cbab).
Once page locks were gone, [tracking a part](tracking-a-part.md) cured most of it.

## Ashfall on a crowded core: still open

On 20 one-core machines with five or six rooms each, Ashfall had 63 slow steps of 86,000, and 8 with recording off (e6642db). It takes
a page fault in fewer than half of its steps, so we suspected its split huge pages. Then we kept each step's times, in a run of 100 s:

| The recorded step was | Steps | Added: median and p99.9, µs | Over 2 ms |
|---|--:|--:|--:|
| Not preempted, nor was its twin | 5,544 | 162, 881 | 0 |
| Not preempted, but its twin was | 11,053 | 132, 1,167 | 2 |
| Preempted, and its twin was not | 889 | 338, 1,761 | 0 |
| Preempted, and so was its twin | 10,201 | 328, 2,288 | 14 |

So most are steps that lost the processor, and presumably their caches with it. Recording makes that likelier only by making the core
busier. We did not trace who preempts. Stopping recorders and uplinks from doing so would delay every acknowledgement, and was not built.

## Unhashed steps

Scanners waited up to 30 ms for a processor while rooms started. They asked for 5 ms slices, so as to give way to
other rooms' steps, and gave way to everything. Seven starts each of 19 rooms on six cores, about 39,000 steps:

| Slice | Unhashed | Late | Added by the wall clock, p99, median run |
|---|--:|--:|--:|
| 5 ms | 98 | 89 | 1.8 ms |
| **The kernel's usual** | 31 | 79 | 1.9 ms |
| 0.5 ms | 17 | 112 | 9.0 ms |

## Where it stands

Two whole runs of `reference.toml` at c54ccb1, whose light steps are today's, on a quiet machine: 10 of 914,854
steps over 2 ms, and 0 of 919,307, the worst 0.78 ms. None was blocked. Nine of the ten came in the last 13 s,
just before the run with 1,250, so we suspect the host. No control ran beside them to prove it. Three more at ea57b4f had none.
Of three at b7341d8, one had one, of 2.02 ms. [The fleet's runs](fleet.md#the-steps-that-are-left) have a control.
