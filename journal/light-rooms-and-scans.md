# Why light rooms scanned their worlds

## The problem

After [the bounded step](bounded-step.md), the fleet failed the Tick gate. A reference room, which writes 16 kB in a step, now and then finished a hash of 5 to 30 MB on its tick thread.
Heavy rooms had steps priced at 1.9 ms. We first took all this for one fault, and for a late hash of step 0. It was three, and step 0 was never late.

## The causes

| Seen | Cause | Cure |
|---|---|---|
| Step 2 finished a scan | Step 1 escaped on a cautious guess, since a new room took its core to be idle | A start that waited for its core counts as a full core. No step escapes until an earlier look has found marks |
| A heavy room hashed 5 to 8 MB in each of its first ten steps | A page's first hash reads all four quarters | The hash of step 0 makes the sums. A light room gives them up after 64 steps |
| A few light rooms hashed megabytes all their lives | The first look always came at 2.07 ms. In a step of that length it always met the stores at the end, so marks seemed dear, and a working set began | The look's time varies. A working set for cost needs 64 looks, and three in the step |

The first two cures came first. A run on 300 machines then still had 303 steps priced over 1.5 ms, of 10.7 million, and only one was among a room's first 60. That showed the third cause.
The first cure had also made it likelier in a young room: on a full core a working set may protect the whole world, and so starts for marks of only 250 µs.
There, marks also went one step before anything was protected, which cost one scan each time.

A second run on 300 machines had 9 such steps, each in another room and none near its start. We take them for single escapes: a slow host made one step long, in a room whose looks had once met the stores at a step's end.
So marks now count as found only if their step went on to another look, and only for 16 looks.

A run on 100 calmer machines then had no such step in 3.6 million. It still failed the gate, with a p99.9 of 522 µs against 500. In its steps of over 0.5 ms, the game's own arithmetic ran 331 µs over at the median, against 74 in all steps, so the machines were slow just then.
The varying look does not show in the cost: the two runs on 300 machines, before and after it, had a p99 of 345 and 339 µs.

## Figures

Four rooms start together on one core of a shared computer, and play 45 steps. No step was unhashed.

| Rooms | Counted | 8bf1f036 | With the first two cures |
|---|---|--:|--:|
| 4 ms and 80 kB scattered | Steps that hashed over 3 MB, of 2,160 | 513 | 0 |
| The same | The most in a step, MB | 40.6 | 2.9 |
| Light, but 7 ms and 3,000 inputs, beside two busy loops | Rooms that finished a scan, of 32 | 28 | 2 |

Plain reference rooms never escaped on this processor, which is about twice as fast as the fleet's slowest. So the last row slows them until they do.
In `capture-bench --scenario 4x-reference`, 2 rooms of 144 began a working set before the third cure, and none of 108 after. That is too few to prove it.

## Heavy rooms still do

In `limits.toml` on 100 machines, before that last change, 20% of heavy rooms' steps were late, and about 50 of their 166,000 finished a scan. Slowed to steps of 6 to 10 ms on one core here, such rooms had 10 escapes in 10,800 steps.

| Escapes | The room took its core to be | Why it escaped | The next step to try |
|--:|---|---|---|
| 8 | Idle, since its usual hash of 1.6 MB was done in time | A cautious share of 0.1, and 0.3 ms of looks | Read the thread's waits every 16 steps, and take a quarter of the period for a full core |
| 2 | Full | Marks seemed to have added 1.45 ms | Escape there only once they have cost as much as the scan would |

Both estimates were too high: looks count instructions, and these stores wait for memory.

## Not built

- **A cap on the bytes that a step hashes.** On a full core the rest only moves to the next step.
- **Protecting the world as a step escapes,** in place of the scan. Splitting its huge pages would cost more than the bound allows.

## Late steps

In that run on 300 machines, 3.2% of steps were late after the first 10 s. These are its 280 machines with rooms, in fifths by the time that their hosts took:

| Stolen in a second, p99, % | 7 | 15 | 24 | 36 | 51 |
|---|--:|--:|--:|--:|--:|
| Late steps, % | 0.08 | 0.40 | 0.83 | 2.9 | 12.2 |

So the calmest fifth meets the 0.2% with no control's taken off. Only a run `--with-control` can give the figure for all.
