# Timing blame and bisect

`blame` should take at most twice a plain re-run, plus 1 s. A bisect should spend at most three re-runs on a commit, besides building it.
`bench/causes/run FOLDER` times both on a 30 s mark of Ashfall and one of Brawl, from files. It ran on 22 cores of a busy 32-core machine, so the times are rough.

These are medians in seconds, of the last run before the changes and the last after them. In brackets is the limit, from that run's own re-runs.

| | Ashfall before | After | Brawl before | After |
|---|--:|--:|--:|--:|
| A re-run | 0.52 | 0.54 | 1.69 | 1.83 |
| The same on one core | 0.57 | 0.62 | 3.99 | 4.77 |
| `blame` | 0.95 (2.04) | 0.88 (2.08) | **4.92** (4.38) | 3.43 (4.66) |
| `blame --step` | 1.86 (2.04) | 0.86 (2.08) | **6.49** (4.38) | 3.39 (4.66) |
| The first commit, grafted | **1.81** (1.56) | 1.56 (1.62) | **6.62** (5.07) | **6.98** (5.49) |
| The slower converted commit | **4.03** (1.56) | 1.42 (1.62) | **11.10** (5.07) | **8.30** (5.49) |
| A whole bisect of three commits | **12.55** (4.68) | **5.82** (4.86) | **34.29** (15.21) | **31.16** (16.47) |

So `blame` meets its target, and so does a commit of Ashfall. **A commit of Brawl misses it,** at 3.8 to 4.5 re-runs, and at 2.9 to 3.2 in the run before.
A plain re-run plays Brawl's window in five parts at once. A commit has no checkpoints of its own, so it plays on one core, in 1.3 to 1.7 times a re-run on one core.
A whole bisect also plays the guilty commit's parent once more. With only three commits, that puts Ashfall over the target too.

## What changed

| Cause | Now |
|---|---|
| `blame` applied every part's changes to one world, on one thread | Each part follows the path in its own world |
| It played again from a checkpoint to the guilty step | Each part of a world of up to 64 MiB keeps a snapshot that is about 0.3 s old at most |
| With `--step` it first played to that step alone, and then from before the window | The first look starts in the window |
| A bisect played up to the window's start for each commit, and twice for a converted one | It does so once, which counts towards the first commit |
| A converted commit played beside the original, and was compared by value | It plays alone if a check or a crash decides |
| Set-up was compared for every converted commit | Only for the guilty one |

A commit still plays beside the original if it wants a reading that the recording lacks, or if its check was last exercised before the original failed. Only the first difference can judge those.
Keeping the original's worlds for later commits was not built, since playing alone needs none.

## Every run

Seconds, in order. "Part" lacks only the single play to the window's start. Its last two runs were meant to have that, but the build had failed, and they were ended before Brawl had a result.
The last of them, and the first two rounds of the next run, shared the cores with several builds.
Under a profiler, Brawl's `blame` once took 14.6 s beside a re-run of 5.7 s (before), and Ashfall's bisect 13.4 s and 40.7 s (part).

| Game | Code and load | `rerun` | On one core | `blame` | `blame --step` |
|---|---|---|---|---|---|
| Ashfall | Before, load 45 to 135 | 0.31 0.84 0.75 0.77 0.57 |  | 0.63 0.85 0.94 1.53 1.38 | 1.09 1.46 2.86 2.08 1.48 |
| Ashfall | Before, load 90 to 110 | 0.70 0.52 0.45 | 0.57 0.81 0.54 | 0.95 0.96 0.87 | 2.27 1.83 1.86 |
| Ashfall | Part, load 55 | 0.69 | 1.25 | 1.79 | 1.33 |
| Ashfall | Part, load 50 | 1.02 0.70 0.43 0.58 0.55 | 0.80 0.57 0.55 0.66 0.61 | 0.86 0.84 1.19 0.95 1.13 | 1.45 1.02 0.82 0.91 1.18 |
| Ashfall | Part, load 55 to 80 | 1.20 1.22 1.02 0.87 0.98 | 2.21 1.96 1.66 1.32 1.44 | 2.26 2.28 1.94 1.51 2.88 | 1.46 2.29 1.34 1.76 2.30 |
| Ashfall | After, load 50 to 70 | 2.02 2.24 1.08 0.49 0.50 | 8.61 0.96 1.16 1.12 1.16 | 3.33 3.65 1.75 1.29 0.85 | 3.73 2.97 1.21 1.12 0.99 |
| Ashfall | After, load 28 to 65 | 0.38 0.40 0.69 0.55 0.54 | 0.77 0.58 0.78 0.62 0.58 | 0.77 0.72 1.40 0.91 0.88 | 0.74 0.74 0.86 0.92 1.00 |
| Brawl | Before, load 45 to 135 | 1.35 1.99 1.30 1.20 1.18 |  | 3.99 6.05 3.62 3.69 4.63 | 5.22 6.52 5.01 5.45 4.81 |
| Brawl | Before, load 90 to 110 | 1.98 1.69 1.21 | 3.99 4.82 3.07 | 6.31 4.92 4.06 | 6.51 6.49 4.94 |
| Brawl | Part, load 55 | 3.61 | 5.12 | 6.25 | 5.87 |
| Brawl | After, load 50 to 70 | 2.46 2.72 1.65 2.80 2.06 | 4.44 5.38 3.69 6.67 7.34 | 5.89 3.95 2.84 3.67 2.92 | 8.40 4.02 3.21 2.93 2.72 |
| Brawl | After, load 28 to 65 | 1.83 2.17 1.95 1.37 1.57 | 3.00 5.35 4.79 4.58 4.77 | 3.92 3.43 3.11 2.33 4.27 | 3.81 3.39 2.67 2.57 4.26 |

| Game | Code and load | Grafted | Converted, good | Converted, bad | Whole bisect |
|---|---|---|---|---|---|
| Ashfall | Before, load 45 to 135 | 1.42 1.30 2.57 1.67 1.92 | 2.35 2.81 5.39 4.07 3.83 | 2.68 2.77 6.77 4.02 4.79 | 8.52 9.27 17.81 12.07 13.34 |
| Ashfall | Before, load 90 to 110 | 3.99 1.81 1.29 | 3.98 4.15 3.34 | 4.03 4.12 3.60 | 14.26 12.55 10.38 |
| Ashfall | Part, load 55 | 2.13 | 4.15 | 2.95 | 13.26 |
| Ashfall | Part, load 50 | 1.25 1.39 1.77 1.58 1.76 | 3.01 2.62 2.70 2.55 3.20 | 2.55 2.90 2.90 2.68 3.15 | 10.01 9.74 10.09 9.82 11.31 |
| Ashfall | Part, load 55 to 80 | 4.52 6.10 2.77 6.60 8.32 | 9.72 6.32 5.95 10.64 13.53 | 7.27 7.50 6.56 9.00 9.44 | 30.34 27.19 20.84 34.69 41.69 |
| Ashfall | After, load 50 to 70 | 21.02 9.56 1.93 3.02 1.95 | 13.57 4.07 1.67 1.78 1.77 | 7.76 3.07 1.54 1.54 1.69 | 49.97 20.45 6.97 7.96 7.34 |
| Ashfall | After, load 28 to 65 | 1.41 1.30 1.64 1.67 1.56 | 1.40 1.40 1.35 1.33 1.42 | 1.42 1.46 1.42 1.11 1.54 | 5.74 5.67 6.13 5.82 6.11 |
| Brawl | Before, load 45 to 135 | 5.52 5.87 7.49 4.01 6.32 | 11.24 9.59 9.11 7.84 11.99 | 17.63 17.81 7.60 25.29 27.43 | 47.60 41.38 32.02 47.06 59.78 |
| Brawl | Before, load 90 to 110 | 7.41 6.62 6.10 | 12.83 11.10 9.21 | 13.83 8.46 8.34 | 44.74 34.29 31.99 |
| Brawl | Part, load 55 | 6.84 | 7.95 | 8.40 | 31.78 |
| Brawl | After, load 50 to 70 | 13.76 6.72 7.83 6.45 7.07 | 7.49 8.95 7.27 7.10 8.05 | 7.91 8.17 8.41 7.42 7.13 | 41.50 30.79 36.26 28.64 30.26 |
| Brawl | After, load 28 to 65 | 6.98 7.09 5.76 4.28 8.41 | 8.30 8.38 7.82 7.01 9.21 | 7.16 7.94 6.50 7.13 6.68 | 31.16 31.63 25.27 24.23 34.18 |
