# A world that no kernel thread can lock

## The problem

On one-core machines about one step in 3,000 took 2 to 80 ms longer when recorded. [Tracing](slow-steps.md#page-locks)
had shown the tick thread asleep in `do_wp_page`, waiting for a page that `kdamond` had locked before it was preempted.
The world was a shared memory file, and a tracked write to one of those always takes the page's lock. A huge page has
one lock for 2 MiB, which by arithmetic made a collision about a hundred times likelier.

## The options

Of the new ones, only the last was built. The others were ruled out on paper.

| Option | Why not |
|---|---|
| Small pages in the shared file | By arithmetic a hundredth of the collisions, which is still 15 in a run on 100 machines |
| Leave hot pages open (9a266e2) | Built earlier: 29 slow steps for 245, at twice the p99.9. It helps only a game with a small working set |
| Read the processor's dirty bits | Linux offers no unprivileged way |
| Take each fault as `SIGBUS`, and lift the page in the handler | No lock, but a TLB shootdown for each page, a stop in every debugger, and `EFAULT` for a system call that writes the world |
| A private copy for tracking, and the file as the open view | A second world in memory, and swapping views takes a lock that `kdamond` also holds |
| **Private memory** | A write to a private page takes no lock. But it cannot be mapped twice, so both the escape and the uplink's way of reading it had to change |

On 12 one-core machines, with `fleet.toml` at a scale of 0.012, one run each:

| World | Sleeps in a write fault | Steps over 2 ms, of 430,000 | Worst |
|---|--:|--:|--:|
| Shared (9acff06) | 223 | 139 | 34.7 ms |
| **Private** (67b22bc) | 0 | 0 | 1.9 ms |

## The escape

Without a second view, protection must be lifted in place. That had been rejected at 1.3 to 2.4 ms, but the cost is one
cache miss for the kernel's record of each page, and a huge page's records lie together. For 40 MiB, with cold caches, on
six machines:

| Pages | Lift, µs | List, µs |
|---|--:|--:|
| Small | 830 to 2,730 | 43 to 78 |
| Huge, split into small mappings | 460 to 700 | 49 to 76 |
| Huge, whole | 21 to 26 | 18 to 38 |

So the world now insists on huge pages, even if the kernel must compact memory for them. The first tracked write to one
splits it, in 15 to 21 µs.

The first version split them all at the start, which needs no reserve for splitting. On a computer at a load of 42, a
sudden rewrite then added 2.6 ms where the shared world added 0.9. Leaving them whole until a middling step needs the
time (8cd8a03) took it to 0.8 ms against 1.8 and 0.7, side by side. A scattered heavy step still splits all of them, so
its one escape costs about 1.0 ms where swapping views cost 0.65.

Tracking all of a 400 MB world through whole huge pages was worked out and not built. Each fault may cost a split and
its lift, 50 µs, so a step could afford about 15.

## Getting pages to the uplink

`process_vm_readv` and `/proc/PID/mem` hold the room's address-space lock, on a thread that runs at the lowest priority.
That is the same fault in another place. So a thread of the room copies pages to a tray in shared memory.

| Tray | Checkpoints of four heavy rooms beside a re-run, in 900 steps, three runs |
|---|--:|
| None: the uplink maps the world (9acff06) | 105, 91, 87 |
| The uplink fetches up to 8 MiB at a time (c634532) | 5, 4, 4, of which 4 are the first ones |

Two low-priority threads had to take turns between two steps, and fell further behind with each. Now the room goes on
copying until the tray holds one step, and the uplink takes it at leisure (725a904). In 600 steps that made 67, 62 and 57,
against the mapped world's 63, 59 and 43.

## What it cost

- The world dies with its process. The uplink used to hash a killed room's last heavy step. That step now counts as the
  one that crashed, unless the signal can be caught and the scanner finishes.
- Pages are copied twice, so a room that sweeps through its world makes checkpoints half as often.
- A world of over 66 MiB has 40 MiB tracked, where it had 64.

## What is left: the machine's own stalls

On 100 machines, 24 and 33 steps of 3.6 million still passed 2 ms, and 9 did with recording off. None was blocked: all
were charged as processor time. We first suspected network interrupts. But a bare loop that reads its own processor clock,
on 12 idle machines, saw it jump by over 2 ms seven times in 418 s. Under load and `perf` it was 26 times in 194 s. Of the
jumps that we looked at, most had no sample inside them, so the virtual processor was not running; one was in a soft interrupt.

A recorded step is about 80 µs longer than an unrecorded one, and runs on a busier machine, so it meets more of these. Moving
the listing and hashing off the tick thread might halve the 80 µs. It could not bring the count down to the control's.
[Later runs](fleet.md#the-steps-that-are-left) traced them.

## A wrong guess, corrected by the way

We had found that prefetching made a scan slower. That was a burst of prefetches before each page. Moving xxHash's own
prefetch from 512 bytes ahead to 8,192 took a bare scan of 40 MiB from 1.7 to 6.6 ms down to 1.3 to 3.2, on twelve one-core
machines (c634532). On a 32-core machine with several rooms scanning at once it gained nothing.
