# A drain never ended while no worker could follow a recipe
Kind: hang. State: fixed.

**Found by** a model tester, before any release had it.

**How it showed.** Three recorders had sessions that were only recipes, and their workers were stopped. Three new ones had no workers. `tickrec drain` was still waiting after 100 s and 66 failed repairs.

**Cause.** Repair gives a recorder with no worker the base itself, and failed if the source could not make that. A drain waits for all of its recorder's history. A game that no longer makes the same world would have done the same.

**Fix.** A recorder that is being drained hands on the recipe if it cannot make the base. That copy is as good as the one that leaves, and works once a worker starts beside it.
Other sources still fail, so that one with a worker gets its turn.

**Test.** `test_a_drain_ends_and_loses_no_recipe_though_no_worker_is_left`.
