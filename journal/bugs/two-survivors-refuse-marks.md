# Two machines that outlived the rest could not give those up, and hid their marks
Kind: hang. State: fixed.

**Found by** a model tester of [the fix](long-split-two-clusters.md), which caused it.

**How it showed.** Three of five machines died for good, and the gateway restarted. No mark was listed or re-ran. `status` advised `drain --lost`, which answered that it takes three machines.

**Cause.** Time no longer writes the dead off there, since they may be the larger side of a split. But an operator's word still had to be stored on three machines.

**Fix.** With fewer than three, it is stored on all that are heard, and repaired later. A minority still needs the cluster's key for it.

**Cost.** None.

**Test.** `tests/e2e/cluster/test_releases.py::test_two_survivors_show_their_marks_once_the_keys_owner_gives_the_rest_up`, seen to fail without the fix.
