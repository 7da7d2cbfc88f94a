# F8 stops for good once a zone is drained or renamed
Kind: hang. State: fixed.

**Found by** a model tester.

**How it showed.** After `drain` of one of two zones, or a new name for the only one, no press was answered, and `status` was
clean.

**Cause.** A room's list of zones only grew, and a hold needs two if there are two. Nothing told a retired zone from a silent one.

**Fix.** A placement says whether its server can know every zone: it hears three machines, of which one has kept a disk that names
them all, and most of its recorders. Such a list replaces the room's. Recorders learn from a gateway that a silent one was given
up. A stored list of retired names was rejected: a cluster that is made anew at the same addresses would have none, and its rooms
would hang.

**Cost.** Rooms that were linked with an older SDK keep the hang.

**Test.** `tests/e2e/cluster/test_membership.py::test_f8_goes_on_once_a_zone_has_been_drained`, and the test after it. Both were seen to fail without the fix.
