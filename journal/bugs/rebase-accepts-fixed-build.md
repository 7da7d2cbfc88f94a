# A rebase took a moved earlier failure for the marked one
Kind: wrong answer. State: fixed.

**Found by** a model tester (`rebase-accepts-fixed-build`).

**How it showed.** A check failed in steps 30, 45 and 90, which was marked. A build that failed only in 30 and 46 was accepted.

**Cause.** After two earlier failures, any failure in a new step counted as the marked one with another rhythm.

**Fix.** That allowance is gone.

**Cost.** A build that changes the rhythm of a recurring failure [may be refused](rebase-loses-marked-failure.md).

**Test.** `test_an_earlier_failure_that_has_moved_is_not_the_marked_one` in `tests/e2e/patch/test_rebased_guesses.py`.
