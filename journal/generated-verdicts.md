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
