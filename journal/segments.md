# Beating the game's own time

## The problem

`find` over ten minutes played 18,000 steps in a row, on any number of cores. A session has a checkpoint every 30 s, so twenty parts of it could play at once.

## Options

| Option | Result | Kept |
|---|---|---|
| Run the check in each segment | Not built. A check that keeps state would give other answers, and nothing shows that one keeps none | No |
| Segments keep what each step changed, and one thread looks at the steps in order | Below | Yes |
| More checkpoints inside a mark's window | Not built. Each costs the reference room about 1 MB, and the fleet's re-runs have one core | No |

A segment starts only from a checkpoint that has its step's logged hash. The segment before must reach that hash too, which joins them. A checkpoint that
is out of reach, or unhashed, is played through. Checkpoints share most objects, so each after the first fetches only what changed.

Half as many segments again as cores play at once. With 16 at a time, the last four of twenty would double the wait. Their worlds, and the steps
that they keep, each have an eighth of the machine's memory and at most 4 GiB. A heavy room's segment that fills its part waits.

A slow check is the limit that remains, since it runs on one core. Under 600 steps are not split, so F8-to-rerun is as it was. A patched re-run is not split.

## Results

`bench/reruns/run` at 3f789f5, on 16 cores of a quiet machine. The medians are of three runs, with the worst call.

| `find` | Seconds | Against |
|---|--:|--:|
| The reference room's ten minutes | 3.86 (4.22) | About 38 s of game, by its window's pace |
| Its first 22 s, with one more checkpoint | 0.89 (0.91) | 1.53 at a95e6c1 |
| Brawl's first 42 s | 5.85 (7.12) | 3.7 s of game |

Twenty segments on 16 cores could take G / 16. Brawl gains little, since that session has too few checkpoints, and one thread applies all of its changed lines.
