# A patched take-over got a world that had not been converted
Kind: verdict. State: fixed.

**Found by** a model tester, on e554561 too.

**How it showed.** The marked step was the log's last, and the patch added a field to a struct that first appeared within the window. The server got four bosses as three, with their fields shifted.

**Cause.** With no later step, the patch was tried from the window's start. It was then handed over at the marked step, and that hand-over's refusal was ignored.

**Fix.** The patch is also tried on the marked step, so it starts from step 0 or is `inconclusive` if it must. A hand-over that fails all the same is refused, as is one for the web page's view of a patch, which had the same hole.

**Cost.** One more trial in that case. If the first such value is made in the very last step, another `--step` is needed.

**Test.** `tests/e2e/replay/test_serving.py::test_a_patch_is_vouched_for_at_the_last_step_if_it_takes_over_there`, seen to fail without the fix.
