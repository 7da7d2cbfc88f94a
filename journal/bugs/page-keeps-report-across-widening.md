# The page kept a patch's verdict across a widening
Kind: wrong answer. State: fixed.

**Found by** a model tester.

**How it showed.** By reading: going back to a comparison showed the verdict on the narrower window.

**Cause.** The last report was kept under the mark's id and the build alone.

**Fix.** Its key has the window too.

**Cost.** None.

**Test.** `tests/e2e/web/test_web_present.py::test_a_comparison_is_made_anew_after_a_widening`.
