# Recorders that start together on copies of one folder never meet
Kind: hang. State: fixed.

**Found by** a model tester.

**How it showed.** They took new ids, and `status` was clean, but with no gateway no mark could be looked up.

**Cause.** Each had taken the others for its own old addresses, and nobody called those again.

**Fix.** A recorder that takes a new id calls the addresses at which it has seen the old one.

**Cost.** None.

**Test.** `tests/e2e/cluster/test_membership.py::test_recorders_that_start_together_on_copies_of_one_folder_meet`. Seen to fail without the fix.
