# A patch of a Lua expression that waits got no verdict
Kind: verdict. State: fixed.

**Found by** a model tester, as a regression from [comparing temporaries](coroutine-values-not-compared.md).

**How it showed.** `hurt(10, wait(20))`, patched to 11, was `inconclusive` as the wait began. e554561 named the step in which it ended.

**Cause.** The temporaries of an edited function are doubtful, and the first doubt ended the comparison.

**Fix.** They are compared only in the last step that is played. Until then they show by what they do.

**Cost.** One more full comparison at the end, if a coroutine has waited in an edited function.

**Test.** `tests/e2e/patch/test_counterparts.py::test_an_edited_expression_that_waits_differs_when_it_goes_on`, seen to fail without the fix. `test_an_edited_expression_that_still_waits_at_the_end_is_not_passed` guards the other side.
