# Finding rare failures of the cluster tests

A test that fails once in hundreds of runs is not found by running it again. So `tests/e2e/cluster` was run with its own processes disturbed at random:
pauses of up to 1.2 s, syncs of up to 1.8 s, and delays of up to 3.5 s between a test's actions. The script for that was not kept.

| What failed | Cause | Cure |
|---|---|---|
| A gateway refused every release after all disks were emptied | A bug. The change that ends the set-up left out the servers that the old ledger had admitted, and reached the new one | It names them all. `FoundingAsTheSetUpEnds` failed at 3 of its 12 delays before |
| A dead keeper kept its seat for two minutes | A bug. Each failed round started its 10 s again | Fixed in efba8315 |
| The drill on copied folders | It passed only if they were copied within 2 s of the first mark | It copies a cluster in use, and admits its gateway |
| Tests of split points, waypoints and screenshots | One recorder has those, and a look-up waits as little as 15 ms for it | They check each re-run, and wait for an answer that has heard it |
| Comparisons of two re-runs | A re-run gives the ledger 0.4 s | They leave out `ledger_confirmed` |
| Changes just after a restart or a freeze | The election was not over | They wait for a leader |
| Recovery onto emptied disks | A crashed room's uplink was still saving its mark | It waits for that uplink to end |
| A slow clock after a restart | The recorder was killed before it had heard the keepers' time | It waits until all have a new entry |

Two hazards were found by reading. The harness killed ended programs by their group's id, which another test may have by then. And two clusters could draw one address.

Uplinks outlive rooms that crash, so some outlived the whole run. `conftest.py` now finds them by a variable that they inherit, and ends them after each file.
