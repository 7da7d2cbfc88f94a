# Points at which a window can be split

## The problem

Nine tenths of a re-run is playing its window, on one core. Other cores need a world to start from, and only the room has those, for 40 s.

## How many copies

A reference room's three points take 1.8 MB beyond the shortcut, since what it writes is random. `reference.toml` has a press in each room every 64 s, and may write 200 kB/s a room, of which it used 167.

| Option | Computed | Outcome |
|---|--:|---|
| In the shortcut's hold, on three recorders | 84 kB/s more | Past the limit, and three times the work for the room's core |
| As history on one recorder | 28 | Old marks would lose them, unless eviction learnt one more exception |
| A hold on one recorder, which no inventory lists | 28 | Chosen. It ends with its mark, and older recorders take it as any other hold |
| A new kind of piece with only the changes | | Older recorders refuse it. An ordinary shortcut that names the earlier point's objects costs 5 kB more |

So a mark loses its points with that one copy, and then plays in one piece. They are refused once a share is 70% full.

## How many points

A part should play for at least 100 ms, and there are four at most, or up to eight if each still plays for half a second. Together they may have 12 MB, and at 30 ns a byte may cost the room a sixth of the
window's play. A room sends at most 1 MB/s of them. Past those limits it makes fewer, or none.

## What failed on 100 machines

At first each point only had to cost less than the part that it saved, and re-runs were split at points that the window's hold had merely announced. On one computer that looked well: see the next table.
In `playtest-30s.toml` on 100 one-core machines, scattered rooms' F8-to-rerun went from 6.5 s at the median to 29, and their recording from 5.4% of a core to 11.2. A re-run's pieces took up to 121 s of processor time, for a G of 4.
That run had other changes too, and the causes below were reasoned, not isolated.

- Each press sent 44 MB more through the room's full core, and its pieces fetched 224 MB, much of it from one recorder.
- A piece whose point was late caught up by itself, which made others later.

Hence the limits above. And a point now counts only once its holder has all of it. The command waits for that once, for at most a quarter of the window's play or 0.6 s.

## What it gains and costs

This was before those limits, which leave the scattered room no points.
`bench/reruns/opening.py` at a9fd78e3 or just after, on a shared computer at a load of 40 to 100. The first three have windows of 10 s, and the others of 30.
"Apart" is each part in a command of its own with no cache, as on separate workers.

| | Reference | Drifting | Loads for 10 s | Brawl | Scattered |
|---|--:|--:|--:|--:|--:|
| Whole, on one core: s | 0.73 | 0.80 | 0.83 | 3.2 | 4.6 |
| The slowest part, apart: s | 0.28 | 0.36 | 0.26 | 0.85 | 1.04 |
| Processor seconds: whole; all parts | 0.73; 0.92 | 0.79; 1.32 | 0.84; 0.82 | 3.0; 5.1 | 4.4; 6.2 |
| MB fetched: whole; all parts | 1.8; 8.0 | 13; 54 | 21; 26 | 22; 175 | 22; 224 |
| MB that the points add to a mark | 2.0 | 2.1 | 1.5 | 5.8 | 44 |

The last row is what a split on one machine fetches beyond a whole re-run. The uplink's spool holds as much for about 5 s. Brawl did not make step 0 again in that run.
A recorder's memory for them is about 10 kB a mark and an entry for each new object, by arithmetic.

- **Later parts fetch only what they touch.** That is why the slow loader's four parts take 26 MB and not 84.
- **Parts on one machine share the first one's world,** and their players are sent only the chunks that differ. With the other changes of that commit, the reference room's processor time went from 0.90 s to 0.82.
- **The first wait was too short.** A new scattered mark waited for its points only as long as its first part played, gave up, and took 4.4 s. Waiting for half the window's time, and starting each part as its bytes come, took 2.5. That went with the large points.

## Why Brawl's marks had no shortcut

The room's memory for old checkpoints held under 30 s of Brawl, so the window's first step had gone by the press. Its re-runs caught up for 0.1 to 3.8 s from a waypoint, or from the base once that was
evicted. That memory is now larger, and they catch up for 0.1 s. A mark that still lacks a shortcut looks for a nearer checkpoint once catching up would take 2 s.

## Not built

| Option | Why not |
|---|---|
| Play a heavy world while it streams in, in the order of first touch | A scattered room touches every chunk in its first step. The sweep would gain at most its restore, which was 0.15 to 0.25 s of 3.5 here. Chunks that are asked for in order are read ahead |
| Send each point as soon as it is packed | It needs a hold for each. It might let a scattered room have them, at a low priority and for old marks alone |
| Copy the points when their mark moves | They would have to be listed to be ordered |
