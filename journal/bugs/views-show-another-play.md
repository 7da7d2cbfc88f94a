# The page showed another play than its verdict was of
Kind: verdict. State: fixed.

**Found by** a model tester, on e554561 too.

**How it showed.** On steps that were chosen with "Earlier", the page said that the patch changes nothing in steps 900 to 1200, beside a value of 90 against 100 in step 1100.

**Cause.** The report took `from` as the step where the patch takes over. The other views took it only as what to show, and played the patch from step 0.

**Fix.** Every view takes it as the report does. To do only that would have turned the fault round, since the page also sends `from` when nobody has chosen it. It then adds `whole=1`.

**Cost.** A script that gives `from` and a patch to `inspect`, `history` or `frames` needs `whole=1` for the earlier behaviour.

**Test.** `test_a_comparison_shows_the_play_that_its_verdict_is_of` in `tests/e2e/web/test_web_truth.py`. Its second case was seen to fail without the fix, and the first guards the other side.
