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
- A model tester filled a cache entry by entry, and a patch to its second entry was `identical`. An array or a container that changed code uses is now followed through its first 64 changes. Each costs a process,
  so with no bound a C game's array of entities would cost one for every step of the session. Letting the graft itself lead, against the live hashes, would lift the bound at the price of `--from 0`. That is not built.

## What is not set-up

A table that is a member of the world, or a Lua table, is state. So is memory that is filled behind an unchanged pointer. A patch to how those were filled is a patch to earlier steps, and the report says that it did not play them.
