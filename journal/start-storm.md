# When 128 rooms start at once

## The problem

Runs at a tenth of the scale met every target. The first at full scale, on a quiet machine, did not: 82
steps were slowed by over 2 ms, and 12 unhashed steps in one room shortened 8 marks. Once the driver logged
each slow step, they turned out to be in the first seconds, and all processor time, with no waiting.

Each column is one run of `reference.toml`, cut short, on a newly started 32-core virtual machine.

| | bd9ba87, 100 s | a95234e, 40 s | 5165a2c, 70 s |
|---|--:|--:|--:|
| Unhashed steps | 12 | 0 | 0 |
| Steps over 2 ms | 82 | 95 | 36 |
| Median acknowledgement in the first 10 s | 3.9 s | 2.5 s | 1.7 s |

## What was changed

- **A light room could leave tracking** (27b42d0). A room times page faults as it opens, and a busy moment
  inflates the result. The fault alarm counts on from step to step, so it rings now and then in a step that
  has written five pages, and with inflated costs that step escaped to a scan. This was read from the code,
  not traced. The alarm now lets such a step be, and a room times faults again before it gives up tracking.
- **The key exchange** (81d1edf). The system's OpenSSL settings put P-384 first. Its arithmetic was 8% of
  the services' processor time in a profile of 32 rooms starting. tickrec now asks for X25519 first.
- **The recorders' buffers** (f45e922). Page faults were the largest part of that profile, at 14%.
- **The kernel allocated in every step** (5165a2c). Tracing `kmem:mm_page_alloc` on the tick thread showed
  two allocations a step, both `PAGEMAP_SCAN`'s buffer for 512 runs. Asking for 40 runs at a time takes it
  from a slab, and the trace no longer shows any.

## Unhashed steps in heavy rooms

`faults.toml` still had 14 unhashed steps, some among a room's first eight. Its synthetic rooms write 313 pages
a step, so they scan. Timing the scanner showed a scan of 2 ms that had waited up to 27 ms in the run queue,
while rooms made their worlds and first bases. It queued twice: once when woken, and again after the 150 µs
sleep that gives the tick thread its core back. It now sleeps only if it woke at once on that core.

Starting 8 or 14 such rooms together on four cores, for about 2,650 timed scans each way, in alternate runs:

| | Always sleeps | Sleeps if needed |
|---|--:|--:|
| Scans that ended over 10 ms after their step | 193 | 44 |
| Over 20 ms | 20 | 0 |
| Unhashed steps | 10 | 0 |

The last row flatters the change. In several of those ten the scanner never woke in time, or a stalled step left
no idle time at all, and either can still happen on an overloaded machine.

## Wrong guesses

We took the slow steps and the unhashed ones for one fault. Ending the needless escapes removed the unhashed
steps, and left the slow ones as they were.

## Still open

Of the 36 slow steps that remain, seven are a room's first, 25 more are in the first 7 s, and four are near
the second wave of bases. In that profile, clearing new pages was the rooms' largest cost after the game, at over
100 ms for 40 MB, which points at the hypervisor finding the memory. A stall there counts as processor time
for whichever thread meets it. An unrecorded control had no slow step, but it ran second, in memory that had
been touched, and it touches far less. Repeating the recorded run on one machine would settle it.

[Slow steps](slow-steps.md) has what tracing found afterwards.
