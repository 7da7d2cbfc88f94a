# Bisecting by a mark

## The problem

`git bisect run` with `tickrec batch` ran a whole proof for each good commit, and ten commits had not ended after seven minutes.
One new field sent every older commit to step 0, or had it skipped. [`tickrec bisect`](../docs/bisect.md) replaces that. Only the chosen options were built.

| Question | Options | Chosen, and why |
|---|---|---|
| Where to build | A new work tree, or the user's | The user's. A game's first build can take an hour, and `--make` often needs untracked files |
| Who searches | `git bisect`, or `git rev-list --bisect-all` | The second. It follows merges, leaves no state behind, and has no translated text to parse |
| Whether to try the ends | Trust them, as git does, or spend two builds | Try them. If the harm was done before the window, every commit is bad, and the first would be blamed |
| A commit of another layout | Step 0, `rebase`, or only its conversion | The conversion. From step 0, any tuned number leads to another session. And `rebase` refuses a build without the bug, so it can call no commit good |
| What makes that exact | Nothing, or one more play | The parent is grafted onto the guilty commit's converted world. If it does not fit, the report says so |

## What went wrong

- A converted world keeps the recorded set-up. If one commit weakens a hit and a later one raises the armour, the first gets the blame. The report now names such values, and `--from 0` finds the second.
- A model tester's check failed in the window's first world, and was told that the good commit was bad. That now has its own message.

## Numbers

One run, at a load of about 100 on 32 cores: ten commits of a small game, with a new field and a tuned number, and a window of 900 steps. It tried five commits in 17.7 s, builds included.

| A plain re-run on one core | A grafted commit | A converted one |
|--:|--:|--:|
| 0.58 to 0.65 s | 1.26 s | 1.94 to 2.18 s |

The target is three re-runs, which a converted commit just misses. It plays the original beside it, and may play a new room to learn the first values of fields.
Ashfall and Brawl missed it by far more: see [the later timings and changes](timing-blame-and-bisect.md).
