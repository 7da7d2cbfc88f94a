# A large world's steps and memory

## The problem

Each step read the whole table of write marks, which is a 256th of the world, and walked every block three times. And as a room opened, its world, a copy and the first base took 2.5 times the world's memory.

Figures are single runs on a busy 32-core AMD EPYC virtual machine. There, reading 1 MiB from memory takes 41 µs, and 16 MiB 641.

## Finding the marks

Only the last was built.

| Option | Cost |
|---|---|
| A second table, which each mark sets too | Two more instructions for each store in every game, and older builds gain nothing |
| Protect the table, and list its written pages | A step that suddenly writes all over the world takes up to 4,096 faults |
| Larger cards, by rewriting the marks in memory | A lone write has up to 5 KiB hashed, where it had 1 or 2 |

The table now stays within 1 MiB, and a step looks only at the blocks that it wrote. The two were measured together: a 2,000 MB world that writes 16 kB had 660 µs added at the median, and has 155.
So the cost has a bound, and does not strictly follow the writes. [The page of earlier figures](earlier-figures.md#large-worlds-and-fast-rooms-in-020) has more sizes.

## The first world

Step 0 must be kept before the game changes it. Copying on write would put page faults into the first steps, and freeing the copy as it is packed still peaks at two worlds.
So a room of over 256 MiB takes no step until its uplink has packed the world, 4 MiB at a time. A 2,000 MB room's peak fell from 5,068 MB to 3,083.

The price is that opening waits for the packing, for at most 3 s and 10 ms a MiB. After that, or after 3 s with no progress, the room copies its world as before.
Its rescue files then lack the first world until the base is made.

## Small things in every step

- **One wake of the rescue log's writer, not two.** With a core of its own that thread went from 0.26% to 0.16. On the room's core, where it ran once anyway, nothing changed, and the tick thread gained nothing that showed.
  A `SIGKILL` in a step that is on time now ends the log at the step before.
- **Brawl's first step** is its dearest. Limiting its hashing to 0.3 ms gained nothing, since it took less. Leaving all of it to the idle time took the median excess over a twin from 1,486 µs to 1,330, in 24 plays. That was a trial, and is not in the product yet.
- **A long step escapes at 1.45 ms of marks, not 1.9,** since a real server's longest steps had 2.4 to 2.7 ms added. The gain was not measured.
