# A stand-in cluster's edit was lost when the first site came back
Kind: lost data. State: fixed.

**Found by** a model tester (failback-loses-edits).

**How it showed.** A stand-in was recovered from the backup, a status was set there, and that was backed up. Back at the site, `recover` changed nothing, and the next backup overwrote the new status.

**Cause.** The stand-in's backup dropped the site's edits of that field, so the site's own was no longer known as one that the backup had left behind.

**Fix.** A backup keeps a field's earlier edits before the cluster's. It also keeps its own value if that was set later than any that the cluster has.

**Cost.** If people set one field in both clusters, the calendars decide which the backup keeps. `recover` still leaves the cluster's alone.

**Test.** `test_a_stand_ins_edits_come_home_and_stay_in_the_backup` in `tests/e2e/cluster/test_backup.py`.
