# Checking verdicts on generated games

Corpora of written patches kept finding new wrong verdicts, since C++ has no end of idioms. A graft meets only kinds of symbol and relocation, and those can be listed.
[The generator](../tests/generated/README.md) makes games from 25 such parts. A model that wrote none of the graft or the verdicts wrote it.

An oracle that saves the world and loads it into the patched program would have had to name every pointer. Putting each edit behind a switch needs no such code, and only one compilation for each game.

## What it found

In the first 1,600 cases, one kind was the product's. Two stored lambdas were swapped and one was edited, and a play from step 0 took their positional names for a sure difference.
Two kinds were the oracle's own. It showed a global that Clang had folded into a constant, and it did not show a static's first value. Both parts were rewritten so that their truth is plain.
Reports that name a sure step and an earlier possible one were first counted as wrong, and are now counted apart.

Seeds 1000 to 1500 then gave these 10,008, at 7408c4a6:

| Verdict | By a graft | From step 0 |
|---|--:|--:|
| Differs, at the true step | 4,561 | 2,812 |
| Differs, with the true step within its range | 31 | 16 |
| Identical | 1,678 | |
| Equivalent | 97 | 608 |
| Inconclusive | 87 | 118 |
| Wrong | 0 | 0 |

It has no standard containers, scripts, fibres, files or `OWN_MEMORY`, and each game is one source file.

After [the fix for caches](late-set-up.md#caches), seeds 20000 to 20099 and 21000 to 21049 gave 2,994 more: 2,904 right, 23 with the true step within their range, 67 inconclusive, and none wrong.

At 1f0c7c31, seeds 300000 to 300355 gave 7,120 more, with both compilers: 6,951 right, 42 with the true step within their range, 127 inconclusive, and none wrong.
A graft answered 4,853 of them. That makes 10,114 since the fix for caches.

## Scripts, stacks, refactorings and false fixes

The testers' wrong verdicts were of kinds that those games lack, so four more were written. This time the model that wrote them also made the fixes.
Their first 72 cases, on 164f8930, had five wrong verdicts: three for a refactoring, and two for a server's stack. They led to [moved fields](bugs/moved-field-hides-change.md) and [renamed locals](bugs/renamed-local-hides-change.md). They were not run on 0.2.0.

Two runs followed, each between two sets of fixes. Neither is of the release itself.

| Kind | Seeds from 1000: right, inconclusive, wrong | Seeds from 2000 |
|---|--:|--:|
| `lua` | 563, 27, 0 | 615, 39, 0 |
| `refactoring` | 621, 126, 0 | 725, 126, 0 |
| `stack` | 228, 59, **13** | 203, 91, 0 |
| `proof` | 213, 1, **2** | 204, 0, 0 |
| All | 1,853 | 2,003 |

Nine of the 13 were looked at. In three the compiler had dropped a local that the original never changes, and in one Clang's name for a static was misread. The other five were right once a dropped local was a doubt and two parts had been changed.
That change makes the original's value vary, so the second run no longer meets a local that is both dropped and renamed, which is still passed over.
One part of the refactorings was changed too: a compiler removed a global that nothing reads.

Both wrong proofs are of a patch that skips the one input on which the room crashed, in step 40. No recorded input shows the bug again, so this is [the bug that no play reaches](bugs/rare-bug-is-proved.md).

Most `inconclusive` cases are real changes to something that the patch also renames or moves. In the second run 49 harmless patches were `inconclusive`:

| The patch | Cases | Is new |
|---|--:|---|
| Moves a field into a container, or into a global that is not paired with it | 24 | Yes |
| Edits a main loop, which then has a number with no name that the original lacks | 15 | Yes. A local that moves has since been excepted, which was not measured |
| Leaves another pointer to the stack in a register | 6 | Not looked at |
| Makes other garbage in a script that has a weak table | 4 | No |

The build of the second run also answered 88 of the 90 cases of an older set of everyday patches, with none wrong. `bench/verdicts` was not run again.
