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
