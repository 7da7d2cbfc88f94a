# Checkpoints from changed lines

## The problem

A heavy room changes a few lines in nearly every page. Its room copied each such page, and its uplink compared that copy with a second one. To pack a checkpoint, the uplink then
compressed each changed chunk whole, and again as a delta. So a point inside a window cost a world's work, and Brawl's changes outgrew their memory before they were 30 s old.

Figures are single runs of `bench/rooms/parts` on a busy 32-core AMD EPYC virtual machine, with the two builds side by side on one core. They leave out the recorders.

## The roofline

Comparing 40 MiB with a copy takes 2.6 ms from memory, and copying it 2.7. With a checkpoint every second, one pass is 0.26% of a core.

## Each change alone

| % of a core | Reference | Scattered | Brawl |
|---|--:|--:|--:|
| Deltas as lines: packing, with a press every 12 s | 0.09 to 0.09 | 1.05 to 1.21 | 0.59 to 0.19 |
| One copy, which the room updates as it compares: both threads | 0.09 to 0.07 | 1.35 to 1.18 | 0.76 to 0.53 |
| Costly checkpoints less often: both threads | 0.08 to 0.08 | 1.39 to 0.44 | 0.67 to 0.40 |

- **Lines** took a scattered 400 MB world's packing from 13.3 to 5.7. The scattered 40 MB world lost a little: after 20 s a new key is as small, and a shortcut now tries the delta for longer.
  A delta of under a third of its key is taken without compressing the chunk, since a new key could then hardly be under half of both (rule 7).
- **One copy** saved the scattered room 41 MB. We expected it to halve that room's time too. But the interval follows the cost, so cheaper checkpoints only came more often, which led to the third row.
- **Less often** means up to 2 s apart in place of about 0.5, which a heavy room's re-run pays for in steps before its window.

The uplink reads the copy while the room may be changing it, so each block has a version, as in a seqlock. A room that is stopped within a block costs that shortcut.

Brawl's last 40 s now fit, since the limit is 96 MiB and two worlds. A sweep through 100 MB takes 579 MB with its world, where it took 412.

## What a large world showed

A scattered 400 MB world's F8-to-rerun took up to 17 s. An upload's turns were sized by a piece's average object, 20 times the size of its new deltas, and each turn repeats the whole list.
With true sizes it took at most 4.3 s. Then a fifth of the packing was `std::ranges::copy` between spans, which GCC 12 compiles to a loop of bytes. Without that it took 4.1 s, which is still over the 4 s that we aimed for.

## Not built

| Option | Why not |
|---|---|
| A checksum for each line, and no copy | It needs 6% of a world, but keeps whole new lines where XOR keeps changed words: by estimate, twice the bytes for Brawl. It would suit a large world with scattered writes, whose copy is now a whole world |
| Merge old checkpoints at the limit | By estimate a merge costs as much as making one |
| Pack on several threads | It would help only where cores are idle, as they are for that 400 MB world |
