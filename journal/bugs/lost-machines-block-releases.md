# Releases failed for good after most machines were given up
Kind: hang. State: fixed.

**Found by** a model tester.

**How it showed.** Four of seven died and were given up. Every release still said that four must answer.

**Cause.** A recorder with a mark's last copy is never forgotten, and all that were known counted as witnesses.

**Fix.** Those that are silent and given up do not count, for a release or for `revoke`.

**Cost.** To give up half the machines or more now takes the authority's key.

**Test.** `tests/e2e/cluster/test_releases.py::test_marks_are_released_again_once_the_keys_owner_gives_most_machines_up`, seen to fail without the fix.
