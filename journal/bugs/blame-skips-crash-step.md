# `blame` named an innocent line on a crash's mark
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** A pointer was cleared and used in the step that crashed. `blame` named an older write.

**Cause.** It searched only finished steps.

**Fix.** It traces the unfinished step until that crashes or times out. `history` says that it leaves that step out. The first try opened the log without that
step's record, and failed on every such mark.
The second counted a write that the step had undone.

**Cost.** On a hang's mark, `blame` waits for one step timeout.

**Test.** `test_the_step_that_crashed_is_searched` in `tests/e2e/replay/test_blame.py`.
