# A released mark re-runs from holders that all missed its release
Kind: wrong answer. State: open.

**Found by** a model that read the code, the manual or the journal. Another wrote its test.

**How it showed.** All three holders were down during a release, and were later the only servers up. The mark re-ran, with a warning.

**Cause.** They have seen what they would have if the others had only stopped.

**Fix.** None is possible while [re-runs go on with no quorum](released-reruns.md).

**Test.** Expected to fail, in `tests/e2e/cluster/test_open_promises.py`: `test_a_released_mark_does_not_rerun_though_all_its_holders_missed_that`.
