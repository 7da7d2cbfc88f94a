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

## The codec

A profile gave zstd most of the 230 ms that a scattered shortcut took to pack, and all it finds there is the zero words. Eight slices of 512 bytes now say whether it would find more, and if not, the key is plain lines.
The choice depends on the chunk alone, and applies to bases too, so that rooms still share keys. Any other chunk gets the same key as in 0.3.0. Repeats that the slices miss are lost, and no game was searched for such.

With that, a scattered shortcut and its seven points took 0.30 s on the packing thread, and a sweep's shortcut and two points 0.65 s. A fifth of each is SHA-256.
The next profile led to AVX-512 for making and applying lines, and to not trying a delta for a chunk that was rewritten at once. Those two were not timed.

## What it gains

On one shared computer at a load of 30 to 50, `bench/reruns/heavy.py scattered` had one run of each, with a G of 5.4 to 5.6 s. Its workers had no spare cores, so only the other rows say anything.

| | 93425447 | With stripes |
|---|--:|--:|
| Eight cores: a new mark; an old one, s | 5.0; 4.9 | 2.35; 1.85 |
| MB that the room sends for each press, with its waypoints | 66 | 66 |
| The recorders' CPU for each press, s | 0.91 | 0.84 |
| Late steps | 0 | 0 |

`limits.toml` ran once for each on 100 one-core machines. The second run had others' changes too, and its hosts stole 7% of the cores, against 2%.

| Heavy rooms | 93425447 | 9000da9f |
|---|--:|--:|
| F8-to-rerun of ordinary presses: median; worst, s | 7.25; 32.7 | 5.55; 35.2 |
| Quiet presses: median; worst, s. The must is 5.0 at p99 | | 5.3; 18.4 |
| A mark a minute later: median; worst, s | 7.4; 19.7 | 4.6; 9.7 |
| Pieces, and their CPU in s, at the median | 1; 5.4 | 3; 6.0 |
| Recording CPU, % | 5.8 | 6.0 |
| Late steps: heavy rooms; all rooms, % | 12; 1.4 | 17; 4.1 |
| All bytes written, against naive, % | 14.6 | 16.1 |

**So the target is missed, and more steps were late.** How much of that is the hosts' was not isolated. Sweeps and Brawl were not timed from press to verdict.

## What stands in the way

- **Presses with no points.** Heavy rooms had 143 presses, and striped points were sent 92 times. The busiest room was pressed every few seconds, made a new chain for nearly each, took up to 8 s to send them, and ran out of its allowance.
  We had thought that a later window needs a plan of its own. Presses that share a shortcut now share its chain and its stripes, and the allowance is 8 MB a second in place of 6. That has run only in the simulation.
  Several presses after the recorders' crash had none either, for a reason that was not logged. Most reasons now are.
- **The room.** Points mostly took 0.3 to 1.8 s to pack beside its games, and then 0.6 to 2.2 s to send.
- **The workers.** A later part took 1 to 1.5 s to get its 25 to 50 MB, and 1.3 s to play 120 steps. The presses that had six or seven parts took 2.8 to 6.0 s. The dealer prices every part's world as the first's.
- One lost stripe loses all of a mark's points. A stripe of parity would cost the room a fifth more.

## The playtest on 100 machines

**The question.** `playtest-30s.toml` has not run since points were striped, and it alone has sweeps. What do its heavy presses take now, and which gates hold? Its targets are for 100 one-core machines.

One run, of feb62c70 with tracing. Every gate held but Tick. 39 rooms left a healthy recorder, where 8 may: nearly all since it was crowded.

| F8-to-rerun, s | G | The must, at 99% | Median | 99% | Presses |
|---|--:|--:|--:|--:|--:|
| Scattered: new marks | 3.9 | 4.9 | 6.0 | **14.4** | 102 |
| A minute later | 3.9 | 4.9 | 3.4 | **10.2** | 6 |
| Sweeps: new marks | 2.9 | 5.2 | 6.4 | **9.0** | 10 |

The slowest six came within 14 s of each other, and each waited 4 to 9 s for its first world.

**The trace showed a fault in the dealer.** It expects a play that has waited for its world to wait half as long again. All of a press's plays wait for the same shortcut, so when the first had it, the others seemed 4 s away, and were withdrawn.
They were 0.2 to 1.5 s away. The first then played up to 620 steps where 120 were its part. If two plays awaited one point, each was also withdrawn for the sake of the other.

The simulation of plays had missed this, since its waits ran from each play's own start. A world can now arrive at one time for all. These are its heavy presses on 100 machines, from the command's start, as median, 90% and 99%:

| Seconds until the world has come; then the points | Before | A waiting play stays if it could still help by opening at once |
|---|--:|--:|
| 2; 1 | 4.9, 6.1, 7.1 | 4.9, 6.0, 7.1 |
| 6; 0.5 | 9.9, 12.8, 14.8 | **8.8, 11.3, 12.6** |
| 0.5; 3 | 4.7, 5.9, 6.8 | 4.7, 5.9, 6.8 |

It costs 2 to 5% more processor time in those rows, and changes neither the burst nor the spike. Two more ideas were tried, in a first model whose waiting plays seemed to stand still.
Shortening the expected wait once another play has opened gained 3%. Pricing new plays by the longest waits gained nothing. Neither was kept.

**The question.** With that change, `limits.toml` on 500 machines had a worse tail for heavy rooms than before, on hosts that took more. Is the change to blame? In one run of the playtest on 100 machines, without faults and with half as many presses again, each command draws the old rule or the new one.

It is not, nor is its gain shown. These are heavy re-runs, from the command's start:

| Seconds | Re-runs | Median | 90% | Mean | Processor time: median; most |
|---|--:|--:|--:|--:|--:|
| The old rule | 93 | 4.7 | 8.5 | 5.4 | 6.7; 9.2 |
| The new rule | 74 | 4.8 | 7.4 | 5.1 | 6.9; 8.5 |

Where the first world took over 3 s, the rest took 2.7 s at the median in 23 re-runs with the old rule, and 1.9 in 14 with the new. So few cannot tell that from chance. It is kept for that, and for the simulation's figures.
