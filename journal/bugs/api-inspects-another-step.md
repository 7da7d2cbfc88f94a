# The API's `inspect` showed another step than the command's
Kind: verdict. State: fixed.

**Found by** a model tester, on a widened mark.

**How it showed.** With no `step`, the API showed the window's last step and the command the marked one.

**Cause.** The view did not know the marked step.

**Fix.** It takes `to` if that is given, and otherwise the marked step, as the command does.

**Cost.** None.

**Test.** `tests/e2e/cluster/test_worker_views.py::test_the_marked_step_is_inspected_though_the_window_goes_on`, seen to fail without the
fix.
