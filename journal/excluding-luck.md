# Excluding luck from a proof

**Problem.** After its first difference a patch plays a game that the recorded players never saw. A bug that needs a coincidence
then goes away whatever the patch does. a95e6c1 proved 15 of 102 unrelated patches as fixes of a crash, and 31 from step 0.

## Options

Only the last was built whole. The figure behind the first comes from an earlier survey, and the rest is reasoning.

| Option | Result |
|---|---|
| Require the worlds to agree until the failing step | Removes the unrelated patches. But it cannot prove the demo's fix, whose cause comes 4 steps before its symptom, and it proves a wrong fix that first acts in that step |
| Hand over as late as possible | By itself, no: one extra roll of the dice just before the cause escapes it as well as a real fix does |
| Nudge the inputs, and see whether the original escapes too | Tells a fragile bug from a robust one, but says nothing of the patch |
| Nudge the inputs, and look for a failure of the patch | Finds a bug that is common. For a rare one, finding nothing is no evidence |
| **Look for a failure of the patch, and also require either agreement or many failures of the original** | Chosen |

Three things about the plays came from thinking of how a lucky patch would pass them:

- Slight nudges can leave one accident as it was, so the original must fail at 6 different steps. The demo's fails at 15 to 24.
- A cause that no input affects, such as a spawner's own dice, is the same in every nudged play. So a third of the plays are
  rooms of other seeds.
- A patch may only put a crash off, so plays go on for 10 s after the recording.

A failure in another play gives `inconclusive`, and not `still_fails`: the check may hold only for the recording, or the crash may be
another one, and neither can be told without reading messages.

## Results

Two games, with patches that were not written for the bug. Labels of "real fix" are from runs of the games without tickrec.

| Set | Unrelated patches | Got past the bug | Proved | Real fixes proved |
|---|--:|--:|--:|--:|
| 6 bugs, from the window and from step 0 | 464 | 53 | 0 | 7 of 7 |
| 5 bugs in 15 other sessions | 552 | 44 | 0 | 15 of 15, and 24 of 24 with an unrelated patch added |

In the second set, the first failure of 33 lucky patches was in a nudged play, and of 11 in a room of another seed. None
was left to "too few failures". For 94 patches and 6 of the combined fixes, the bug did not show in the window.

A proof of these small games takes 0.4 to 3 s. The demo's takes about a minute of processor time.

## Patches that make a bug rarer

The first independent set, of three unseen games, proved 1 of 500 unrelated patches and 26 of 27 real fixes. That one halved
the patience of an inn's guests, so that fame hardly ever reached the value at which it overflowed. The original failed 28 of
48 plays and the patch none, and no affordable number of plays would tell: it failed in one session of twelve.

So the late hand-over that I had dismissed is needed after all, though as a second condition. A patch that differs before the failure
must pass when it takes over 2 s before it, or else fail when it misses its own first change. On that set this cost one real fix,
which is a change of balance itself. Counting other plays as exercising the check gained another, so 26 are still proved. On the second set above it cost 5 of the 24 combined fixes, all of them scripts in a game
with no reload hook, which cannot be handed over late.

## Patches that cure a bug only at first

`convoy-first-spill-forgiven` of set 5 was proved on the default sessions. It counts the bug and cures it once, and no play of about 40 s
met it twice. [Set 6](../bench/verdicts/sets/6.txt) has 17 more such patches, written before the remedy. To find the limit, 42 variants of those
cure the bug 4, 10 or 30 times, or until step 6,000, 12,000 or 40,000.

| Option | Proved, of set 6 | Of the variants | |
|---|--:|--:|---|
| Short plays only | 7 | 41 | |
| **4 more plays, of 16 laps each** | 0 | 18 | Chosen. Each lap has all the inputs, joins and leaves, nudged anew |
| 2 more plays, of 32 laps each | | 13 | The same work, but a play cannot be split among cores, so it is twice the wait |
| Require every bug to recur | | | Not built: no fix of a bug that comes once could be proved |
| Carry the patch's new state from one play of the failure into the next | | | Not built: it needs a merge of two worlds |

A long play says nothing if it meets the bug only once. So a patch with new state also needs a bug that is common: the original must fail at 6
different steps. I first looked for those in nudged plays alone, which refused a real fix in a game whose dice ignore the inputs. Rooms of other seeds count now.

| Sets 1 to 5, default sessions | Real fixes proved, of 109 | Near misses proved, of 46 | Unrelated proved, of 2,459 | Processor time for the 155 | For the demo's proof |
|---|--:|--:|--:|--:|--:|
| Before | 104 | **1** | 0 | 538 s | 49 s |
| After | 104 | 0 | 0 | 694 s | 68 s |

The times are single runs on a busy machine.

The kind is not closed, and no number of plays could close it. The 18 variants that are still proved cure the bug 10 or 30 times, or until step 40,000. New state is also
not asked about if the patch cannot be handed over at all. A script's new variables are not searched for counters, since a check's paths do not lead into closures. And a long play ends where the game wants a file or random bytes that the room did not read.

## Inputs at a steady rate

A shift turns a player's inputs round within the window. If they come at a steady rate, that changes almost nothing. A test client struck every four steps, and
its eleventh blow met the bug. The original failed all 96 plays, but at 5 different steps, so a true fix was `inconclusive`. One more quiet step would have made it 6.

| Option | Result |
|---|---|
| Go on to 240 plays | Not built: no shift of that recording gives a sixth step |
| Ask for fewer steps | Not built: a rare accident that slight nudges keep would then do |
| **Add plays with pauses, in which nobody acts** | Chosen. Blows in every fourth step then fail at 12 steps, after 12 more plays |

Pauses could also carry one rare accident to other steps. So they are played only if the original fails most plays, and only while they bring new steps.
The first version also gave them to a patch with new state, and proved one that cures the bug only once. There the 6 steps must show that the bug recurs, so such a patch gets none.

## Wrong guesses

- I gave every proof rooms of other seeds. A check of one entity means nothing there, and the audit's true fix was inconclusive.
  They are now only for a patch that differs before the failure.
- I required 10 steps of agreement within the chosen steps, so a fix that was started close to the failure could not be proved.
  It now looks further back.
- A real fix can fail on a world that the bug had spoilt before the window. That was `still_fails`, with a hint. Now the proof starts again earlier.

## What cannot be proved

A bug that always shows in one step, with an earlier cause, looks exactly like luck. A check of the cause settles it.
