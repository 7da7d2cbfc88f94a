# A batch passes over a check that was made stricter after a rebase
Kind: wrong answers. State: open.

**Found by** a model tester (edited-check-passed-over).

**How it showed.** A mark was rebased, and then given a stricter check of the same file name. `batch --status fixed` ran only the rebased mark, with the old check, and exited 0.

**Cause.** `add_latest_marks` tells checks apart by their names.

**Fix.** None was built. Going by the text would also run the old mark whenever the rebased one's check has been adapted to its new layout. It needs to know which was edited later, and a list's facts have no versions.

**Test.** `tests/e2e/cluster/test_suite.py::test_a_check_that_is_made_stricter_after_a_rebase_is_run`, expected to fail.
