# What a young press waits for

## The problem

On [500 machines](fleet-at-full-size.md) a tenth of the presses of the first 10 s took 3 s to save, where the must is 2.

## Where the start's processor time goes

This is `perf` on eight one-core machines made of one computer, with 32 reference rooms and no map in common. Cells are ms for each room, with its three copies.

| Part | ms | Most of it |
|---|--:|---|
| The room's first use of its world's memory, and of the copy | 147 | Page faults |
| The rescue files | 53 | Writing 40 MB, and then the 20 MB of the base |
| Packing the base | 43 | Freeing the copy 17, SHA-256 12 |
| The uplink's loop | 81 | Writing the spool 14. The rest is flat |
| Workers and their players | 201 | Making the world 69, TLS and TCP to the recorder 46 |
| Recorders | 194 | SHA-256 40, writing 42, TLS and TCP 50 |

So each core has about a second of opening rooms, at the priority of steps, and then two of first bases. A press needs 70 ms of its room's core and 130 of each holder's.
A trace of every call showed three reasons why it took five times that.

| Seen | Change |
|---|---|
| An uplink's loop stood still while its rescue files were written. Placement, three handshakes and the build came only after that, so holders began once the room had packed, and not beside it | They overlap the writing, and so are mostly over before the room can be pressed |
| A holder's recorder ran for 190 ms and waited for its core for 1,400. It had half the weight of its worker, and does half of the work | It has the press's priority for a second. [A later change](slow-holders.md) raised that |
| Bases that were being made in idle time paused only once the press's own keys were asked for, and never on the room's machine | They pause whenever sent ones would, for their room's first 10 s |

Two presses in each of three runs, in turn, at a load of 66 to 81: the answers came 2.4 s after the start on average before, and 1.8 after. The changes were not timed apart.

On 300 real machines without these changes, two of the four slowest young presses had two slow holders, and so asked no other until one of those had finished. Each late holder now gets a rival once any has.

## A worker that did not hear

The next run on those machines had empty disks, and its first 10 s were worse: 2.0 s at the median and 4.4 at worst, against 0.53 and 3.1. Its memory had not been used lately, so the host had to find each page.
That was a fifth of all busy time, against a thirtieth, and mostly for the rescue files and the recorders' writes. So the runs do not compare.

It did show a worse fault. On six healthy machines that were read, the first call for a press's keys took 2 to 4 s. Each time the worker was making another world in idle time, and both ended together.
At niceness 10 its session had about 2% of the core, and it raises that only once its loop has read the call. We believe that the loop was waiting to allocate, behind the other thread's one call for 40 MB of pages. That was not traced.

So pages are now found 256 kB at a time, and a worker has a recorder's usual priority while it makes any world.
