# A widening that added nothing took "verified" away for good
Kind: verdict. State: fixed.

**Found by** a model tester who was asked to break an earlier fix.

**How it showed.** `mark ID --before 5min` in a young room left the mark `saved`, and no worker took it again.

**Cause.** My fix of widened-stays-verified voided every proof that names no steps once the mark had a widening, while a worker skips a window that it has just re-run.

**Fix.** A proof always covers the window that the mark was made with.

**Cost.** None.

**Test.** `tests/e2e/cluster/test_widening.py::test_a_widened_mark_is_verified_again`.
