# A slow step before the window hid a hang of the patch
Kind: verdict. State: fixed.

**Found by** a model tester, who tried to break the fix of [slow steps](literal-write-blames-addresses.md), which caused half of
it.

**How it showed.** "No difference", with no untried step, for a patch that loops for ever in a level load of 7 s.

**Cause.** A hang beside a slow step ended the comparison as an agreement, for a patch as for a control. So did a step that was
too slow for both builds.

**Fix.** Only a control is excused. Steps count as tried only as far as both builds got.

**Cost.** None.

**Test.** `tests/e2e/patch/test_earlier_steps.py::test_a_slow_step_before_the_window_hides_no_hang`, seen to fail without the fix.
