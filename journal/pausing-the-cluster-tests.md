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

## The tests of 0.4.0

Each ran under `tools/disturb` with its default pauses, on 32 cores at a load of 40 to 130. A run is a whole file, unless a test is named.

| Tests | Runs with pauses | On two cores |
|---|--:|--:|
| `test_cold_store`, `test_bucket_backup`, `test_quotas`, `test_paged_sessions`, `test_hooks`, `test_uploads`, `test_sign_in`, `test_studio`, `test_split_servers`, `test_upgrade`, `test_saving_progress` | 20 each | 1 each |
| `test_large_files`, `test_recipes` | 25 each | 1 each |
| The page's progress of a patch | 21 | 1 |
| The proofs of `test_spread_verdicts` | 11 | 1 |
| The load driver with paging | 11 | 1 |
| The spread proof of `test_scheduler` | 6 | 1 |
| A worker with no thread, and a desk that reaches only the gateway | 11 each | |
| The rest of `test_load` | 1 or 2 | |
| The other files of `cluster`, `record`, `web` and `install`, but for the demo's, the package's and `test_disturb` | 1 each | |
| The unit tests of `base`, `cache`, `cold`, `http_client`, `os` and `protocol` | 10 each | |

The tests of growth and of the gateway's index run in simulated time, so pauses cannot reach them. Those of `checks`, `patch`, `replay` and `servers` were only sampled.

| What failed | Cause | Cure |
|---|---|---|
| Emptied recorders founded a ledger while a survivor was silent | A bug. They forgot whom a gateway had named as soon as it missed one call | Its last word stands. `Founding.StillWaitsOnceThatGatewayHasFallenSilent` failed before |
| A load run ended as "interrupted" | A bug. `sigwaitinfo` fails after a stop, which was taken for a signal | It is called again. A new test stops and continues a run |
| Separate machines made 14 presses of 15 | By reading: a late driver caught up on its presses before it had moved a destroyed machine's rooms | It lets that event go first. Seven runs passed since, but no test forces that order |
| A copy of a login was refused as "expired", with no word from the provider | The token ran out after the command had read it | The test waits for the next refusal |
| A patch that takes an input sooner was `identical` | A wrong verdict, with or without pauses | The test was right. The pair that follows an induction now doubts another order of inputs |

Other failures came from programs that were not built yet, were stale, or were being linked again during the run.

Every wait was timed. The longest that ended well took 55 s of its 120, for `status` to name a link that drops large packets. Scrubbing a bucket took up to 41 s, and paging out 39.

**Some tests still repeat until a race is won:** those in which workers must get a share of a proof, and `leave_only_a_recipe`. The first needed at most two tries, and the other five.
That was on a busy machine. None was tried on a quicker one. To make the first by construction, a command would need a switch that leaves its own cores unused.
