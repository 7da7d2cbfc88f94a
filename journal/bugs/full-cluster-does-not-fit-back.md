# A nearly full cluster's backup did not fit a cluster of the same size
Kind: promise. State: fixed.

**Found by** a model tester (full-cluster-does-not-fit-back).

**How it showed.** Seven recorders had marks of four maps, at 93% of their shares. In seven new ones, `recover` found no room for 60 to 169 of 334 marks.

**Cause.** Each session was placed afresh, so the maps were stored 21 times where they had been stored 14 times.

**Fix.** `backup` notes each mark's holders in `layout.json`, and `recover` offers a mark to the recorders in the same places. The case then had the same layout, and every mark whole, at 85% and at 94%.
The first try went by the number of recorders alone. A model tester showed that a cluster with other budgets, or two recorders to a machine, then overflowed at 70% (layout-overfills-other-cluster). So the file also has the cluster's shape.
Going map by map was not built: that is bin packing, and the old layout is the one that is known to fit.

**Cost.** A new file in a backup, which 0.2.0 ignores. A backup of 0.2.0 has none until its next run. A cluster of another shape is filled as before, and may need more room than the old one had. At 83%, with two recorders to a machine, that was so in three runs of three, and in one of two before this fix. `recover` then names each mark, and the backup stays whole.

**Test.** `test_marks_are_laid_out_as_they_were_in_a_cluster_of_the_same_size` and the next in `tests/e2e/cluster/test_backup.py`.
