# Judging verdicts against a ground truth

**Problem.** The comparison and the proofs were rewritten beside a set of patches that their authors knew, so passing that set
showed little. They needed games and patches that they had never seen, and answers that did not come from tickrec.

## Method

[bench/verdicts](../bench/verdicts/README.md) has three games, in C, C++ and Lua, and three sets of 200 patches. A model wrote them
from the manual and the public headers, without reading the code under test. The truth is model-written too: it is computed by each
game's own plain build, from a dump of its logical state. All three sets were written before the first was judged, and each was
kept outside the repository until its first run. Nothing of set 1 was shared between its runs on 11671f3 and d337fca.

## First runs

Each row is a set's first run on that commit. "Near miss" is a patch that was meant as a fix, but leaves the bug.

| Set | Commit | `rerun`: right | Wrong | No answer | Real fixes proved | Near misses proved | Unrelated proved, of 500 |
|---|---|--:|--:|--:|--:|--:|--:|
| 1 | a95e6c1 | 90 | 85 | 25 | 16 of 27 | 3 of 10 | 23 |
| 2 | a95e6c1 | 79 | 94 | 27 | 14 of 25 | 3 of 11 | 24 |
| 3 | a95e6c1 | 83 | 92 | 25 | 14 of 24 | 7 of 12 | 30 |
| 1 | 11671f3: whole patches and proofs, with the old comparison | 128 | 72 | 0 | 26 of 27 | 0 of 10 | 1 |
| **1** | **d337fca**: all of the state | 199 | 0 | 1 | 26 of 27 | 0 of 10 | **1** |
| **2** | **2918ab4**: after the fixes for set 1 | 197 | **2**, both the truth's fault | 1 | 22 of 25 | 0 of 11 | 0 |
| **3** | **2918ab4** | 198 | 0 | 2 | 23 of 24 | 0 of 12 | 0 |

- The games describe almost nothing, which is a95e6c1's worst case.
- Of the right answers in the last three rows, 7, 5 and 9 name state that is debatable, such as a tuning global, a spare slot or a new
  key of a Lua table. That allowance was made before any run. A stricter judge would count those 21 as too early.
- About a third of the re-runs (62, 66 and 69) fell back to step 0. These sessions are about a minute long, so that cost nothing here.
- On a shared machine, set 3's median re-run took 0.4 s, and its median proof of a fix 5 s.

At 2918ab4 and with the truth corrected, sets 1 and 2 have 200 and 199 right and none wrong, and none of their 1,000 unrelated pairs
is proved. Those are second runs.

## All six sets, at f4c7d8ce

On the default sessions, with no flags. Every set was known by then. Each cell is right, wrong and no answer.

| Set | `rerun` | Real fixes | Near misses | Unrelated | All |
|---|--:|--:|--:|--:|--:|
| 1 | 200, 0, 0 | 26, 0, 1 | 7, 0, 3 | 457, 0, 43 | 690, 0, 47 |
| 2 | 199, 0, 1 | 22, 0, 3 | 5, 0, 6 | 439, 0, 61 | 665, 0, 71 |
| 3 | 198, 0, 2 | 23, 0, 1 | 3, 0, 9 | 432, 0, 68 | 656, 0, 80 |
| 4 | 193, 0, 7 | 8, 0, 0 | 0, 0, 2 | 412, 0, 47 | 613, 0, 56 |
| 5 | 200, 0, 0 | 25, 0, 0 | 6, 0, 5 | 450, 0, 50 | 681, 0, 55 |
| 6 | 17, 0, 0 | 0, 0, 2 | 0, 0, 15 | 47, 0, 1 | 64, 0, 18 |
| All | 1,007, 0, 10 | 104, 0, 7 | 21, 0, 40 | 2,237, 0, 270 | 3,369, 0, 327 |

Of the right re-runs, 24 name debatable state. The 90 everyday cases have 88 right, none wrong and 2 with no answer.
An earlier run found [a lost answer](bugs/renamed-class-no-verdict.md). `--late` and `--afresh` were not run.

## What was wrong

**One false proof, in set 1.** `tavern-half-patience-back` makes guests less patient, so fame seldom nears the limit that the bug
overshoots. It passed 48 nudged plays, of which the original failed 28. The plain build still shows the bug, but in only one of 12
sessions, at step 5,592. So nudging cannot tell a rare bug from a fixed one. A patch that plays differently well before the failure must now also pass when it takes
over just before it ([excluding-luck.md](excluding-luck.md)). That costs real fixes: `dwarves-drink-one`, `room-for-two` and
`no-parties` are inconclusive.

**Two faults of the truth, in set 2.** Set 3 was run because the truth had to be corrected after the fact.

| Patch | tickrec said | The truth said | Why tickrec was right |
|---|---|---|---|
| `tavern-nine-arrivals` | Step 1 | Step 211 | The dump left out the hidden counter of a `for` loop in a suspended coroutine |
| `tavern-farmer-renamed` | Step 331 | Step 28 | The dump knew a row of the menu by its name, which the patch edits. A row's other fields were settings, and now its name is too |

The second is arguable, since a guest points to that row from step 28.

## A second reading, after the graft

A model that had written neither the sets nor these changes to the judge read them, and ran the patches again.

**Patches to what a player gets on joining were counted as wrong.** They were labelled `set-up`, which holds a patch to the run from step 0 if it cannot act in the window.
For the seven that were looked at, the truth itself has step 0 unchanged, a first difference in step 1 or 3, and none in the window. So `identical` is the true answer about the window, and the label was wrong.
All 11 such patches are now of the kind `joining`. Each is asked twice: the default must match the switched run, and `--from 0` must name the step that the old rule asked for. All 22 answers are right.
The 79 patches that are still `set-up` keep the old rule: 78 are right, and one has no answer.

**Both patches named `tavern-keeper-rest` are right,** at steps 31 and 373. They add a field, so they play from step 0. One had been flagged before the judge went by a report's `method`. That run was not repeated.

**Switching a script's top-level constant is sound.** `local TIP = 2` runs once, so `patches.py` puts the switch at each use. Only `tavern-tip-three` is affected. Its truth in the window is step 1,037,
as is that of the run that reloads the plainly patched script, and tickrec says the same. The replacement is textual, so it would also hit a field or a text of that name, or make a table anew at each use.
The truth refuses a patch for which that matters, since the switched build must equal the original when off and the patch when on.

**Commit 5cb16c98 can only turn `proved` into `inconclusive`,** and its two tests cover both outcomes. But it silently skips running out a counter if its play from step 0 is void, is cut short, fails the check or
makes the check throw, as well as when the start is out of reach. A cure that stops after many uses can then be proved. That was found by reading. Running the counter out in side memory needs no such play.

## What gets no answer

| Patch | Why |
|---|---|
| `convoy-sky-inserted` | An enum is renumbered inside a C union, whose live member is unknown |
| `tavern-float-patience` | A Lua integer becomes the equal float |
| `tavern-sleep-helper` | A coroutine is suspended in other calls |
| `tavern-fame-has-room`, `tavern-songs-stop-at-95` | The fix removes the message that the check reads, so it is never exercised |

## What this does not show

The games are 330 to 460 lines long, with worlds of a few MB at most, and all are built by g++ or gcc 12. None owns its memory, has a
custom allocator or hides a pointer in an integer. Seven of the nine checks read messages. A "real fix" is one after which 13 sessions
show no bug, so a rarer bug would pass for fixed. All three sets are now known, so they guard against regressions and no longer measure
new ground.
