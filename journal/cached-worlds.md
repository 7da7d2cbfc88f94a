# What a cached world may answer

## The problem

A patch that changes a layout plays from step 0, and its world is cached. Later attempts were grafted onto that world, and so inherited the past of the new fields.
A model tester's second attempt wrote its new field before the window, and failed by that. With a warm cache `rerun --check` passed it, and with a cold one it did not.

## Options

| Option | Outcome |
|---|---|
| Demand the cached build's hashes in the window | Built, and wrong: the write was before the window |
| Accept only "Differs" with no failure, and note the borrowed past | Built, and wrong: that is just the answer which passes a check |
| Accept it if no changed function ran before the window | Not built. It is exact, but a fix is mostly in code that runs in every step |
| Accept it with `--afresh` | Rejected: the answer would still depend on what the cache holds |
| Print it as a preview, and take the verdict from step 0 | Chosen |

The preview comes as soon as the old verdict did, but the exit code now waits for step 0 on each new build. `tickrec rebase` gives the quick loop,
because there the user names the build whose past is meant, and gets a new mark.

A build still gets its own cached world. The file's name now covers `--afresh` and the allowed imports too, since either can decide whether a play reaches the window.
