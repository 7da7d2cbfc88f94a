# Damage in a backup went unreported
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** An empty object passed each nightly run. `--verify` deleted a rotten object of a released mark, and exited 0.

**Cause.** A plain run looked only at names, and `--verify` only at `marks/`.

**Fix.** Every run reads every object, and ends by checking both shelves. A damaged object is replaced, never deleted. Comparing sizes would have been cheaper, but misses rot while the cluster can still mend it.

**Cost.** Each run reads the whole backup.

**Test.** `tests/e2e/cluster/test_backup.py::test_every_run_mends_or_names_damage_on_both_shelves`.

**Also shown by** backup-keeps-cut-object.
