# A heavy room's shortcut, in time

## The problem

In `playtest.toml` on one-core machines, a heavy room's F8-to-rerun took 5 s at the median, of which playing was 1.6. Timing each press showed two causes.

- **Scattered writes.** After 20 s most records differ from the base, so a shortcut is a whole world of 21 MB. All three copies were sent, in turns, and
  synced. Only then did the re-run learn of it, and fetch it.
- **A sweep** of 500 kB a step fills 8 MB of the mirror's undo a second. Its limit held 6 s, so a window of 10 s never had a shortcut, and the re-run played up to 30 s first.

## The roofline

Compressing and hashing 42 MB takes 0.13 s. One copy through the fleet's tunnel takes 0.15 s of the sender's core, and the fetch can run beside it. So about
0.3 s is the least, or 0.5 s on a core whose games take 40%. The old path moved four copies, one after another.

## What was built

1. **Each object goes to one holder first,** in the manifest's order, and the three uploads run side by side. After one copy's time, every object is somewhere.
2. **A recorder names a shortcut while it arrives** (`ListHolds.Reply.arriving`). The re-run fetches each object from whoever has it, and stays patient while they keep coming.
   Nothing is promised by this: objects are checked by their hashes, and if some never come the re-run starts from an earlier checkpoint, as before.
3. **The undo may take a world and 32 MiB,** where it had a quarter of one and 24. A room uses only what it writes.
4. Packing no longer reads the base's chunk where the mirror has all its pages.

They were measured together, on eight one-core machines made of one shared computer, with a relay that spends 5 ns on each byte at each end, like the fleet's tunnel.
The figure is the time from finding the mark to the window's first step, for presses after the first 20 s.

| Seconds: median, worst | Seed 21 | Seed 22 | Seed 23 | Seed 24 |
|---|--:|--:|--:|--:|
| Before | 1.5, 5.9 | 8.0, 12.9 | 1.8, 6.5 | 6.4, 12.5 |
| After | 0.6, 2.4 | 0.6, 0.9 | 1.1, 1.7 | 0.6, 1.5 |

The load average was 31 to 190, and re-runs have a low priority, so catching up was up to five times slower than it would be alone. Seed 21's first run was the quietest.

On 100 real one-core machines, at 11ec31b, the median F8-to-rerun of scattered rooms fell from 5 s to 3.2, **but the worst was 9.7 s, and sweeps took 6.2 at the median.** Many slow re-runs waited, gave up and then caught up.
The likely cause is that the packing thread had become 15 nice when uplinks were made nicer. So it is back at 10, and every shortcut is packed on the urgent thread. Neither was measured by itself.
A re-run then waited only 2 ms for each step saved, where a heavy step costs 5. It now [learns that cost from the room](waiting-for-a-shortcut.md).

## Fewer and cheaper shortcuts

A profile of a scattered room's core gave about 230 ms to pack a shortcut, and about 260 more to spool it and send one copy. Beside the games that is the 0.9 s that re-runs waited,
so the path is at its roofline unless it does less. Playing takes 1.6 s, which leaves the target of 2.6 s almost nothing for a slow host or a second press.

1. **Presses share a shortcut** if playing on from it takes less than 30 ns for each new byte of the last one. That is about 4 s of a scattered room, and next to nothing in a light one.
   The mark's later re-runs pay for those steps too: 0.6 s at most in that room.
2. **A chunk that has outgrown its base is not tried as a delta again.** By the profile, reading and unpacking the base for that was about 55 ms.
3. **A smaller match table** (4ea9ef7) compressed the synthetic game and Brawl a quarter sooner, for 0 and 2% more bytes. But Ashfall took 24% more, so it was removed.

These are 20 one-core machines for 95 s, with three scattered rooms, a sweep and 70 light ones. Cells are F8-to-rerun in the 13 scattered presses after 20 s, as median and worst, in seconds.

| | First run | Second |
|---|--:|--:|
| Before [the longer pauses](pausing-for-presses.md), when re-runs took a step for 2 ms | 2.6, 10.0 | |
| With both of those mended | 2.7, 5.6 | 2.9, 6.4 |
| And these three changes | 2.7, 3.6 | 2.7, 4.4 |
| And a shortcut's second and third copies behind other uploads, as a scratch build | 2.5, 5.0 | 2.5, 4.6 |

The three were not timed apart on those machines, so the two that were kept gain somewhat less than the third row shows. The last row's gain is within the noise, and it stayed out.
The sweep had only two presses a run. They took 3.5 to 8.5 s with no clear change, since its 50 MB take 2 to 4 s to pack and send. In the slowest, the re-run gave up and caught up.

The four heavy rooms' recording took 4 to 13% of a core in those runs, with no clear change either. The mirror's thread is only 0.7 to 0.9 of that, and a shortcut with its three copies is about half a second.

## Not built

| Option | Why not |
|---|---|
| Stream a heavy room's changes all the time | 1.1 MB/s for scattered writes and 8 for a sweep. In the tunnel that alone is over the 4% of a core that all recording may take |
| Fetch the shortcut from the uplink | It saves only the recorder's hop, which is now hidden, and rooms' machines would need an open port |
| zstd at level -1 | A fifth sooner on the synthetic game, for the same bytes. But Ashfall takes 28% more, and Brawl 47% |
| A mirror that follows the written parts of pages | It could save about 1% of a core at most, and needs the room to pass its marks on |
| Merge a sweep's old checkpoints | Each is a whole world once the sweep has gone round, so merging saves nothing |

## What is left

The sweep has shortcuts for its last 15 s, so the default window of 30 s still starts from a waypoint. The manifest names every object, so sending cannot begin until
packing ends. And scattered writes touch nearly every page between two checkpoints, so the mirror's work follows the writes only as closely as a page does.
