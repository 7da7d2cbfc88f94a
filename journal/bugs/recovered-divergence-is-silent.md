# A recovered mark that diverged raised no alert
Kind: wrong answer. State: fixed.

**Found by** a model tester (recovered-divergence-is-silent).

**How it showed.** After `recover`, a worker found a mark `diverged` again, but `tickrec_diverged_marks` stayed 0.

**Cause.** Imported marks are not counted, since a file can claim any build. `recover` calls its marks imported too, so that their builds are not trusted.

**Fix.** A recovered mark counts, unless it was itself an import. F8's warning goes by the same count.

**Cost.** A mark that 0.2.0 recovered still does not count, since it cannot be told from one that was made on an imported session.

**Test.** `test_so_does_a_recovered_one_but_not_an_import` in `tests/e2e/cluster/test_monitoring.py`.
