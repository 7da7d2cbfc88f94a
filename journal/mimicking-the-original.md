# Not playing the original in a patched re-run

## The problem

A patched re-run played two builds, so it took twice as long on one core, as a fleet's machines have. Raw hashes
cannot be compared across builds, since pointers and globals move.

## The choice

The re-run already has a view of both worlds. It now copies the patch's changed lines into the original's view,
with pointers and globals put back, and hashes the pages that this touched. If that gives the live room's hash, the
view is the original's world, and the usual comparison runs on it. If not, the step is undone, and the original's
process is sent the pages that it has missed and plays from there (9740a99).

The translation is only a guess, and need not be right: the live hash vouches for it, or it costs only time.

| Warm, median of 3, at a load of 20 to 45 | Both play (160f7f8) | Mimicked |
|---|--:|--:|
| Reference room, one core, no difference | 1,427 ms | 651 ms |
| One core, a difference in the last step but one | 1,517 ms | 722 ms |
| Two cores, no difference | 691 ms | 629 ms |
| Two cores, that late difference | 764 ms | 681 ms |
| 1,500 pages a step, one core, no difference | 4,233 ms | 2,390 ms |
| The same on two cores | 2,099 ms | 1,660 ms |

The first column was measured at the higher load, which flatters the second by perhaps a tenth.

## What went wrong

A game with state outside its world, such as `strtok`'s, repeats itself from step 0 but not after a jump. Four of 278
patched re-runs of ordinary games turned from `differs` to `diverged`. A divergence is now run again with both playing.

## What is left

A heavy room is bound by memory: the child hashes the whole world in each step, and compares each changed page with
a copy to find its lines. A patch that changes a struct's layout moves its tables, so both builds play throughout.

## The slowest patched re-runs

In `reference.toml` the median was near a plain re-run's, and the p99 was 1.28 s. The driver now keeps the parts of each one's time. In three shortened runs on a quiet machine,
the control took 47 ms at the median and 630 to 740 at worst, and no other part was far from its median. A press in a room's first 10 s has a window from step 0, whose
control played all of it again after the patch.

With three cores or more, that control now starts beside the patch, and stops where the patch first differs. What it finds past that step is ignored, so verdicts are the same.

| Steps 0 to 300, four cores of a shared machine: median (worst), s | After the patch | Beside it |
|---|--:|--:|
| A difference in step 299 | 1.99 (2.00) | 1.11 (1.14) |
| No difference | 0.92 (0.95) | 0.99 (1.03) |

With no difference its work is wasted, which takes the processor time from 1.1 s to 2.7. A control that takes over at the last step on which the builds agree would be
cheaper, but a hand-over can be refused where a new world is not, so it was not tried.
