# Many patches get no verdict on a mark after 20 minutes
Kind: promise. State: fixed.

**Found by** the project's own bench of verdicts.

**How it showed.** A patch that adds state, changes set-up or cannot be handed over is `inconclusive` there, until
`--from 0` is given.

**Cause.** Only a replay from step 0 gives new state its past, and that is not started unasked for a long session. It
cannot be had at all once the session's start is evicted.

**Fix.** None. Falling back on step 0 for any session that is kept was built and run. It gave the test below its verdict, and was taken
out again. All that it gains is the `--from 0` which the refusal already names. It turns a refusal that takes a second into a wait of any
length, for a batch and a worker too, and ends the exit code 5 that the manual promises scripts: twelve existing tests rest on that. And it
does nothing once the start is evicted. Then there is no fix: two pasts can lead to one recorded world, and give the new state different
values. Guessing gives wrong answers, as `--afresh` shows. The fixes of wrong verdicts have added to these refusals:
see `widened-byte-array` and `new-field-takes-removed-ones-value`.

**Cost.** None.

**Test.** `tests/e2e/patch/test_guessed_types.py::test_a_patch_with_new_state_gets_a_verdict_on_a_late_mark`, expected to
fail.

**Closed** by [verdicts from exact evidence](../verdicts-by-graft.md). No verdict rests on a converted world now: such a patch plays from step 0.
