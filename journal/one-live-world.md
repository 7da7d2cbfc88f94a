# One copy of the live world

## The problem

A heavy room's patched re-run should take 1.5 G + 0.3 s on one core, and took 3 G or more, even with [its world withheld](withheld-worlds.md). A profile by process showed four causes.

| Cause | Change |
|---|---|
| Every 25th step still sent nearly every page, and at a difference the original and the control each replayed the steps since | The patched process keeps the live room's world in a file. Both start from that, one step before the difference |
| After the difference, the patch still hashed and sent each step, for nobody | It only plays on, unless there is a check |
| Brawl's world grows, which ended the mimicking, so both builds played all the later steps | The original's world is guessed to grow alike. The live hash vouches for that, as for the rest |
| The set-up test played 30 steps that count only if the window shows no difference | One core opens its new rooms after the window, and plays those steps only then |

`LiveMatch` already works out each written page as the original would have it. After a step that has the live hash, it now copies the written quarters to the file. The re-run
hashes that file before it uses it, and replays the steps if it is wrong. A crash leaves the file at the step before, so it needs no case of its own.

## Results

One core of a shared machine at a load of 60 to 130, warm, three runs each in turn. The patch flips a bit in the middle of the window, or nothing.

| Seconds: median (worst) | Scattered, a difference | Scattered, none | Brawl, none |
|---|--:|--:|--:|
| Before | 5.10 (5.19) | 3.96 (3.99) | 8.16 (8.23) |
| The first two changes (3b968c1) | 3.74 (3.80) | 3.08 (3.47) | 8.10 (8.31) |
| All four (c7186c9) | 3.13 (3.18) | 3.32 (3.42) | 4.72 (4.76) |

A sweep through 100 MB went from 3.42 to 3.12 s by the first two. Of the last two, only the set-up test concerns the first column, and only growth the third.
A second such series, with a difference in the last step but one, gave 3.86 (4.30) and then 2.68 (2.95) for scattered writes, 3.90 (3.92) and 2.93 (3.05) for the sweep,
and 8.68 (8.74) and 4.54 (4.62) for Brawl. The reference room's plain re-run stayed at 0.88 s, and its patched one went from 1.53 to 1.43. Brawl's own steps were two to three times
slower on this busy machine than on a quiet one.

Sixty patches of the three heavy rooms, each at a known step, were all found at that step.

## The roofline

| Milliseconds in one profile, with a difference in the last step but one | Scattered | Brawl |
|---|--:|--:|
| The patched game | 1,420 | 1,020 |
| Its hashing, matching, copying and page faults | 400 | 620 |
| Restoring, the views and the typed walk | 340 | 710 |
| Catching up, the original's step and the control | 210 | 200 |
| The set-up test's two rooms | 140 | 220 |

Each fresh copy of 40 MB costs about 50 ms, and five are left: the checkpoint, the patch's, the live world and two new rooms. With hashing and the hand-over, this design's floor is about
1.2 G + 0.6 s. So the target is in reach for scattered writes, narrowly, and not for Brawl or a sweep.

## What failed, and what is left

Stores that pass the cache by made the copy no quicker: 118 to 238 ms against 73 to 198 for scattered writes, and the same for Brawl.

A patch that makes its own world still sends every step, since its process does not have the original's. That is a window from step 0, and the set-up test's 30 steps, which take 0.5 s.
