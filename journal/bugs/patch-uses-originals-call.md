# A patch may use the result of a call that the original throws away
Kind: verdict. State: fixed.

**Found by** a model tester, on [the fix](own-call-blamed-on-patch.md) that lets a patch call what the original calls.

**How it showed.** The original calls `getpgrp` once, and its room says that it cannot be re-run. A patch that crashes if a new call of it succeeds was proved.

**Cause.** The call fails in the sandbox. That the original re-runs shows only that the original has no use for the result.

**Fix.** A proof plays the recorded inputs with both builds, and notes the steps that have such a call. One that only the patch has makes it `inconclusive`.
Each import has its own plays, since a step notes only its first call: at first one such call hid another.
A new use is still missed in a step in which the original calls too, or in a crash's step if the step before has the call, and `rerun` makes no such test. To see that would take the call's real result,
which no room has recorded, and to refuse every such call would undo the earlier fix.
A model tester showed that a session of e554561 gets no such test. It does not say what its room allowed, so the test would refuse patches that move an allowed call. That was not tried.

**Cost.** Two more plays for each such import. A true fix is `inconclusive` until `TICKREC_ALLOW_IMPORTS` names the call, if it moves that to another step,
or the original crashes in a step that has it and the step before has not.

**Test.** `tests/e2e/patch/test_hidden_calls.py::test_a_proof_does_not_rest_on_a_new_use_of_the_originals_call`, seen to fail without the fix. The tests after it are expected to fail.

**Closed** by [verdicts from exact evidence](../verdicts-by-graft.md). A patch may now call only what `TICKREC_ALLOW_IMPORTS` names.
