# A press among 128 first bases

## The problem

A mark needs its room's base on three recorders. When [all rooms start together](start-storm.md), a press in the
first 10 s took seconds. `bench/workloads/start-storm.toml` wrote 4.7 GB in a few seconds, and the uplinks' logs showed
all of a slow press in the hold, none in compression. Each had also asked five to nine recorders, because busy ones
looked frozen, and every replacement was one more base.

## Can the work be avoided?

| Idea | Finding |
|---|---|
| A map's chunks go once | A recorder stores them once, but rooms that started together were all told that it lacked them, and sent them in the same order. They now shuffle the list. With the spreading below, that took the bytes on the network from 7.0 GB to 5.8 |
| Less to store | The least is 3.7 GB: each room's own 5 MB and each map's 15, three times. It is now about 4.2 |
| A map is compressed once for each machine | Not built. Compression was about 7% of a profile, and rooms on one machine seldom share a map |
| Step 0 follows from the build, seed and config, so send nothing | Not built. If `create` reads a file or a clock, the world cannot be made again, and no check at the time can rule that out. An acknowledged mark would be lost |

So the work stays, and a press has to get past it.

## What was built

1. **Spreading** (383a3da). Until a base has three copies, the uplink rests between turns for seven times as long as
   each took, so a crowd slows itself more than a lone room does. Rests never take it below 10 MB/s, which is 6 s for
   the base. A press does not rest, and is four times as patient with its recorders.
2. **Back-pressure** (2db6ed7). That alone did little on a busy machine. `Store` was answered before any sync, so
   the uplinks could not feel the disk, and a mark's sync queued behind all that they had sent. A recorder now holds
   back its answer once 4 MiB are unsynced.
3. **Long turns for the press** (6bbf355). Held-back answers shrink a room's turns, and its press inherited them.

Acknowledgements of the 19 presses in the first 10 s, in ms. The machine was shared, and its other load mattered as much
as any change, so compare only within a group, whose runs alternated.

| Load average | Version | Median of each run | Worst of each run |
|---|---|---|---|
| 10 to 30, rising | Before | 1,110 | 2,480 |
| | Spreading alone | 391 | 1,310 |
| | And back-pressure | 701 | 1,540 |
| About 75 | Before | 1,560; 2,360 | 3,490; 4,280 |
| | Spreading alone | 1,050; 1,160; 2,650 | 3,220; 3,790; 7,860 |
| | And back-pressure | 332; 1,490 | 1,210; 3,720 |
| 20 to 45 | Before | 726; 452 | 2,160; 2,120 |
| | Spreading and back-pressure | 74; 23; 33 | 486; 942; 444 |
| | And long turns | 93; 33; 449 | 700; 507; 925 |

Together the changes clearly help, but each one's part is uncertain, and long turns are not proved at all. An earlier
three pairs favoured them (worst 598, 973 and 731 against 1,710, 914 and 1,120), and these do not. They stayed because
without them a recorder that takes 50 ms to answer anything is sent one object at a time.

## What it costs, and what is left

The log waits behind the first base, so a machine that is lost in a room's first 6 s can take all of them with it,
unless somebody pressed F8.

In the last group the worst F8-to-rerun of those seconds was still 1.7 to 2.5 s, from 3 to 4. Its acknowledgement is
under 1 s of that. The rest was not traced, but the figure runs from the planned time of the press, and in the first
2 s every core is making worlds.
