# A verdict needs the patch's past

**Problem.** The manual listed cases that a hand-over does not see. Each was written as a test patch first, and each got a wrong
verdict at cfcd14c: a false difference for a new global, static or root field, and "No difference" for a Lua counter, five
changes to the order of a table, and a change in step 2,500 of 3,000. A new counter or cooldown is the commonest real fix.

## New state

| Option | |
|---|---|
| Start it at its default, and say so | The old way for globals and the root. A caveat, so against rule 16 |
| Watch a minute of play, and try two other values | The old way for [other fields](new-fields.md). It missed a flag that is set in step 20,000, and any `vector` or `optional` |
| Find in the code whether it is read before it is written | On paper: a field is an offset from any register, so this needs the whole of a compiler's analysis |
| **Give no verdict without its past** | Chosen. It needs only the list of what is new, and the guesses above are deleted |

So such a patch starts from step 0, or is inconclusive, and `--afresh` asks for the old behaviour. I first meant `--from` to do that,
but it is also how a window is widened. The price is in old rooms: see the table below.

The first list had only new globals and fields. A matrix of 25 patches with a native ground truth added what grows (an array that an enum sizes, a union, a
`bitset`), and a constant's `mutable` member. It also counted the SDK's own globals, so that a game that was only rebuilt went to step 0.
In Lua, a new local is known to be constant if no function has a `SETUPVAL` for it. Any other new variable counts.

## Earlier steps

A whole session of 18,000 light steps takes 0.6 s to compare, in a world of 1 kB or of 4 MB. So a world under 4 MiB now plays it
all before "No difference". The reference room would need 36 s for ten minutes, against a limit of 1 s. There the verdict's own
words and `untried_steps` say which steps it is not about. A proof costs 50 re-runs anyway, so it plays the whole session at any size.

## The order of a table

The comparator cannot be called, since it is inlined, and debug information has no hash of its source. But it does say where each
inlined copy is. If one function with such a copy is the same in both builds, but for distances, and so is all that the copy calls and
reads, the order is the same. Otherwise the patch starts from step 0. That is needless if the only copy is in the function that the
patch edits. Tables of standard keys in standard order are not checked.

## A write through a link

Nothing can list the links to a file. Remembering those that the room has used would leave the others, so any path that only the
patch writes is now in doubt once the game reads a file. That costs a patch that adds a log one flag.

## Set 5

200 new patches, of which 49 add state, on new sessions (`--seed 500`). They are model-labelled, by the model that wrote this code,
and the truth was made before any run. The first three rows are first runs, at eaba6b4.

| Run | Right | Wrong | No answer | Fixes proved, of 25 | Near misses proved, of 11 | Unrelated proved, of 500 |
|---|--:|--:|--:|--:|--:|--:|
| A young room | 199 | 0 | 1 | 23 | **1** | 0 |
| An old room, where only a hand-over answers | 128 | 0 | 72 | | **1** | |
| The same with `--afresh` | 166 | 0 | 34 | | **1** | |
| A young room, after the two fixes below | 200 | 0 | 0 | 24 | 0 | 0 |

Two of the right answers name a tuning global. So an old room answers 64%, or 83% with `--afresh`, and the rest need `--from 0`.
The shared cases have 88 right, one inconclusive, and the renumbered flag that may say "differs".

- **The false proof** was `harbour-lower-interest`, which makes the bug about 17 times rarer. It passed the first 20 plays that the
  original failed. The search now goes on to 96 such plays, or 240 in all, and finds it. A bug that is rarer still would pass.
- **No answer** was the control's fault. A text that starts at a constant's end was taken for that end, and did not follow the copy.

Set 3 keeps its 198 answers and 23 fixes. Set 4 has 193 right, 6 with no answer and **one wrong**, now that the judge is as strict
as it first was. For `tavern-errand-urgent` tickrec names the step in which a reloaded script first adds a key, which the judge allows
only if the reload also changes certain state.

The judge was right. The world held errands from before the hand-over, which lacked the key, so that step was neither the patch's first
change nor the window's. A flag that is set before the window and read in it even gave a false difference, since only the keys that the
reload itself sets were listed as new. Now a key is new too if a `SETFIELD` or `SETTABUP` names it in the patch alone. Waiting until
a key appears would miss that flag. The price is a needless start from step 0 for a new key of a temporary table.

That rule went by names alone, and [lua-keys.md](lua-keys.md) replaces it.
