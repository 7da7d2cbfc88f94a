# Set-up that runs at first use

## The problem

A graft takes the recorded statics over, so a patch to the way in which one is filled never runs. The graft read machine code to find initialisers,
and [missed each shape that it did not know](bugs/lazy-set-up-unseen.md). Such a patch was `identical`.

## Options

Only the first and the last were built. The rest is reasoning.

| Option | Outcome |
|---|---|
| Know more shapes of code | 400 lines found guards, flags and `call_once`. `if (table.empty())` at `-O0` is a call like any other, and no list of shapes ends |
| Note which changed code runs in the window, and doubt what does not | It misses `odds(41)` becoming `odds(42)`. That call runs in every step, and only its first argument is kept |
| Refuse any patch that can reach a static's function or its callers | The step function calls them all, so one static would end all of a game's grafts |
| Have rooms keep the world before each first write | Exact at any age, but up to a checkpoint for each static, in every mark, and nothing for older marks |
| Empty the statics, and let the window fill them again | It misses those that the window does not use, and an emptied flag can hide a table. So it can vouch for a static, but not find them all |
| **Find the steps that first wrote each static, by playing the log from step 0, and have the patch play those** | Chosen, with the row above for steps that are gone. Marks already keep that log |

## What it costs

To try every static for every patch would make each attempt wait for the last first write, and a C server has many late ones. It would also send a patch that changes
every step to step 0, since it changes those steps too. But "Differs" is true of the recorded world however its statics were filled, and a proof plays from step 0 anyway.
So all are tried only before a patch is called the same.

The reference room and Ashfall have no globals, and Brawl's one was written in step 0. They play nothing for this.

If the steps are gone and the window does not fill a static again, nothing tells a table that is built once from a flag that an event has set. Such a harmless patch used to be
`identical`, and is now `inconclusive` until `--from` is given. The same goes for a rebased mark, which has no earlier steps.

## What went wrong

- The first version kept a second play a step behind, and copied the world twice for each such step. That took 7.5 s of a patch to OpenArena. One play, with one copy that follows its edits, takes 3.0 s. Both are single runs on a busy machine.
- A model tester filled a cache entry by entry, and a patch to its second entry was `identical`. An array or a container that changed code uses was then followed through its first 64 changes. Each costs a process,
  so with no bound a C game's array of entities would cost one for every step of the session. That missed later entries, and is replaced by what follows.

## Caches

A patch to a cache's entry was still `identical` past 64 changes, behind a pointer, with a value passed in from afar, or if the start was gone and the window added to the cache.
Each came from choosing which writes to try. Now none is chosen: **the patch plays the earlier steps, and must itself make the statics that it took over.**
18 cases in `test_statics.py` fail on the older code and pass on this. Only the last option was built.

| Option | Outcome |
|---|---|
| Raise the bound, and follow pointers | A process for each step, and still a bound |
| Go to step 0 at any earlier difference | One counter would turn each question about the window into one about the session |
| Note which entries the window reads | Rooms mark writes, not reads |
| **Play on through earlier differences, and compare only the statics at the window** | Chosen. It is skipped if each static still is as its first write left it |

A static's memory is every block that its words lead to, and the root's do not. Addresses are replaced by the order of the visit, since an earlier difference moves blocks.
Padding counts in that, and at first sent a harmless patch to step 0 for the dead bytes of an empty `optional`. So other bytes are excused if the whole world has the recorded values.

The price is that of `--from 0`, for a harmless patch to a game that keeps writing a global. A patch that changes the window pays nothing more.
Nor do the reference room, Ashfall and Brawl, whose harmless patches took no longer at 15 minutes than at one.
These are processor seconds for the last 900 of a small game's 9,000 steps, one run each, on a busy machine.

| Its counter is | No patch | Harmless | Differs late |
|---|--:|--:|--:|
| A member of the world | 0.63 | 0.60 | 0.66 |
| A global | 0.62 | **5.67** | 0.76 |

`--from` does not lift this. An expected failure once demanded that it should, for a balance that a fix caps before the window. But nothing tells that balance from a cache, for which "No difference" from the recorded world
would be a pass of code that never ran (rule 22). The verdict from step 0 is true, names its question, and says why it was asked. So that expected failure was wrong, and is gone.

### What no test can decide

Once the start is gone, two sessions can have the same recording: in one the lost steps called `fill(41)` from the patched line, and in the other from a line that is as it was.
The patch changes the static in the first alone. Any test sees the same input for both, so it must refuse both or pass both.

Tables are refused, unless one step of the window fills them whole. Single values that the window overwrites are passed, since refusing them would refuse every game with a counter.
They are first emptied, and both builds must play the window alike, which finds a cache of one entry. If the original stops without them, they are no cache.
What is left is a running value, such as a total, of which the report says what it says of any state: the earlier steps were not tried.

## What is not set-up

A table that is a member of the world, or a Lua table, is state. So is a block that the world points to as well as a static. A patch to how those were filled is a patch to earlier steps, and the report says that it did not play them.
