# A later call of the patch's hid its first difference
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** A patch changed step 70, and read a new file or called `pipe` in step 80. The report said only `inconclusive`.

**Cause.** The patch plays on after its first difference, to see whether it crashes. What the recording could not answer there
ended the whole trial, and threw the difference away.

**Fix.** Once there is a difference, such a call ends only the patch's replay. The controls run as usual, the verdict is "Differs",
and `cut_short` names the step. A check or a crash's proof is still `inconclusive`, even if the original passes the check, unless the
patch has failed by then. The patch is still tried from step 0, and that result counts if it plays to the end. The web page shows it
as far as that step. A proof also read the missing `patched` part of such a report.

**Cost.** None.

**Test.** `tests/e2e/patch/test_unrecordable_patches.py::test_a_difference_before_such_a_call_stands_and_no_check_passes` and
`tests/e2e/web/test_web_truth.py::test_a_patch_is_shown_as_far_as_such_a_call`, seen to fail without the fix.
