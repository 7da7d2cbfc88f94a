# An action that `on_hash` added was applied and not logged, or dropped; and a throw from it doubled a step's inputs
Kind: re-run. State: fixed.

**Found by** two model testers.

**How it showed.** A saved mark diverged, or accepted actions never reached the game. After `on_hash` threw, the next step applied the last one's inputs again.

**Cause.** `on_hash` ran in the middle of `step`: after the actions had been taken for the log, or before they were cleared.

**Fix.** The last step's hash is finished before the actions are taken, and they are cleared as soon as the game returns. What `on_hash` throws is kept, and fails the next `step` before that has done anything.

**Cost.** Its exception comes one call later.

**Test.** `tests/e2e/record/test_server_habits.py::test_an_action_that_on_hash_adds_is_logged_and_applied` and `tests/e2e/record/test_server_habits.py::test_no_action_is_applied_twice_when_on_hash_throws`, seen to fail without the fix.
