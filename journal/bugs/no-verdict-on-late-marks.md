# Many patches get no verdict on a mark after 20 minutes
Kind: promise. State: open.

**Found by** the project's own bench of verdicts.

**How it showed.** A patch that adds state, changes set-up or cannot be handed over is `inconclusive` there, until
`--from 0` is given.

**Cause.** Only a replay from step 0 gives new state its past, and that is not started unasked for a long session. It
cannot be had at all once the session's start is evicted.

**Fix.** None. Playing every session unasked would turn a refusal that takes a second into a wait of any length.
Guessing the past gives wrong answers, as `--afresh` shows. The fixes of wrong verdicts have added to these refusals:
see `widened-byte-array` and `new-field-takes-removed-ones-value`.

**Cost.** None.

**Test.** `tests/e2e/test_guessed_hand_overs.py::test_a_patch_with_new_state_gets_a_verdict_on_a_late_mark`, expected to
fail.
