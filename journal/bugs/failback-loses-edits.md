# A stand-in cluster's edit was lost when the first site came back
Kind: lost data. State: fixed.

**Found by** a model tester (failback-loses-edits).

**How it showed.** A stand-in was recovered from the backup, a status was set there, and that was backed up. Back at the site, `recover` changed nothing, and the next backup overwrote the new status.

**Cause.** The stand-in's backup dropped the site's edits of that field, so the site's own was no longer known as one that the backup had left behind.

**Fix.** A backup keeps the edits that a cluster was recovered from, before that cluster's own. It also keeps its own value if that was set later than any that the cluster has.
The first try had two faults, which a model tester found. It kept all earlier edits, so `recover` undid a person's edit that the other cluster had never seen (recover-removes-persons-tag).
And it took what 0.2.0 had recovered for an edit of that day, which kept a later one out of the backup (backup-keeps-value-recovered-by-020). A value that the cluster has had now counts as later only if it follows a recovery of this release.

**Cost.** If people set one field in both clusters, the calendars decide which the backup keeps. `recover` still leaves the cluster's alone.

**Test.** `test_a_stand_ins_edits_come_home_and_stay_in_the_backup` and `test_another_clusters_backup_makes_no_persons_edit_one_that_was_left_behind` in `tests/e2e/cluster/test_backup.py`, and `test_what_the_old_release_recovered_keeps_no_later_edit_out_of_a_backup` in `test_upgrade.py`.
