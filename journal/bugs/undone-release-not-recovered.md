# A mark whose release was undone was not recovered, and was then pruned
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** Nightly backups had a filter that the mark no longer matched.

**Cause.** Any released mark was set aside, but only those that matched came back or got new edits. `--prune` trusted the folder.

**Fix.** A filter only chooses what enters a backup. `--prune` has the ledger confirm each release in that run, and so may also run when the disk is full, before the copy is tried again.

**Cost.** A second search in a filtered run. A new cluster does not prune a lost cluster's released marks.

**Test.** `tests/e2e/cluster/test_backup.py`: `test_a_filter_stops_no_mark_of_the_backup_from_being_kept_up_to_date` and `test_only_the_cluster_that_released_a_mark_prunes_it`.
