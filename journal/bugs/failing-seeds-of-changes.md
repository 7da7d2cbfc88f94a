# Five seeds of the simulation of changes fail
Kind: verdict. State: open.

**Found by** `tickrec-simulate SEED --changes` at 7408c4a6, in 1,680 seeds from 1,000 on.

**How it showed.**

| Seed | Rule | Report |
|---|---|---|
| 1632 | 25 | With no fault, the ledger has only seven keepers |
| 1956 | 25 | A mark's window shrank from steps 0 to 32 to steps 0 to 2 |
| 2117 | 28 | All disks but one are destroyed. After the rebuild, marks that it had held are listed as lost |
| 2440 | 27 | An answer that a recorder is not draining follows one that it is, with no undo |
| 2554 | 30 | A copy of a server would lead the ledger |

**Cause.** Not traced. Each may be the product's or the checker's.

**Test.** `test_a_seed_of_changes` in `tests/e2e/cluster/test_open_bugs.py`. If a seed passes at a later commit, it has another history there: trace it at the commit above.
