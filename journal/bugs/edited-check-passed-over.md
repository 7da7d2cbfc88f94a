# A batch passes over a check that was made stricter after a rebase
Kind: wrong answers. State: fixed.

**Found by** a model tester (edited-check-passed-over).

**How it showed.** A mark was rebased, and then given a stricter check of the same file name. `batch --status fixed` ran only the rebased mark, with the old check, and exited 0.

**Cause.** `add_latest_marks` tells checks apart by their names.

**Fix.** A rebased mark keeps a digest of each check that its forerunners had when they were rebased, in `rebased_checks`. It stands for an older mark only if that still has one of those, or its own.
Otherwise both are taken, by `batch` and by `rebase`.
Going by the text alone would also run the old mark whenever the rebased one's check is adapted to its new layout. Going by the times of edits fails after the next rebase of the suite, which leaves the strict check on a mark with fewer rebases than the lax one.
Times are used only for a mark that 0.2.0 rebased, which has no digests.

**Cost.** One more edit on a rebased mark. Two more questions to a gateway for an old mark whose check differs from its rebase's.

**Test.** `test_a_check_that_is_made_stricter_after_a_rebase_is_run` and the next in `tests/e2e/cluster/test_suite.py`, and `test_a_mark_that_the_old_release_rebased_stands_only_for_the_check_of_that_time` in `test_upgrade.py`.
