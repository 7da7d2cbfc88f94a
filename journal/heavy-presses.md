# A heavy room sends each byte once, and stripes its points

## The problem

Testers press F8 mostly in rooms that write a thousand pages a step, with a 30 s window. Those had [no split points](split-points.md), since theirs take 30 to 100 MB, and one recorder had to serve them all.
On 100 one-core machines such a re-run had one piece at the median, and took 7.3 s for a G of 4.2. The room's core meanwhile sent three copies of a 21 MB shortcut.

## The roofline

A byte costs a small machine about 9 ns at each end of the fleet's tunnel, and a machine with rooms has about half a core to spare. Each part needs the shortcut and all the points before it.

| Counted, for half a core | Scattered, G 3.6 s | Sweep, G 2.7 s |
|---|--:|--:|
| The shortcut; the points: MB | 21; 30 in seven | 52; 104 in two |
| The room sends them once: s | 0.9 | 2.8 |
| All parts fetch: MB | 290 | 156 |
| From three holders; from eight recorders, the busiest: s | 2.0; 1.1 | 1.9; 0.8 |
| Playing in one piece; the last part: s | 7.2; 0.6 | 5.4; 0.6 |
| The limit, with the parts ending together: s | 1.7 | 3.7 |

So a scattered room is bound by its recorders unless there are about eight, and a sweep always by its room.

## The model

Part i can begin once the room has sent the points up to its own, at 12 ns a byte for packing and sending. All parts should end together, so part i is shorter by its wait.
The room tries each number of parts, and takes the one with the earliest end, plus a quarter of its own time for sending. It does not know the workers' speeds, and takes them to be its own.
The dealer may use fewer points than it is offered.

## Options

| Option | Outcome |
|---|---|
| Stripe the shortcut over all eight too | Not built. Holders would serve 37 MB each in place of 56, but the shortcut must be announced before the points are packed, and its holders need it anyway |
| **Each object of the shortcut to one holder, and the points to five others** | Kept |
| A point to each recorder | The same for scattered rooms. A sweep's 52 MB would pass through one machine twice |
| Stripes as history | Eviction would take them from old marks |
| The room names its own spares as stripes | A room could then aim engineers' and workers' connections anywhere. So a holder names its neighbours, and refuses a description with any other |
| Announce each point when it is packed | Not built. A later part would begin to fetch the shortcut only then: by the model the last is ready at 2.7 s, against 1.8. A sweep would gain 5% |
| Holders copy the shortcut at once | That adds 28 MB to the 63 that each passes while a person waits. They wait for a lull, for up to 2 s |
| The key in the middle of the window, with deltas both ways | A sixth less to fetch in all, but a patched re-run, which cannot split, would fetch three quarters more |
| Use a point as the next press's shortcut | Not built. A chain is full after about 38 s of play, so only presses within 8 s could share it |

Points went through the spool at first, like any checkpoint. Its copy on disk took 8% of the uplink's time for them, and they could push screenshots out of the buffer. They now stay in plain memory.
