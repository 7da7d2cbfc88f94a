# A long step timed out in every re-run
Kind: re-runs. State: fixed.

**Found by** a model tester.

**How it showed.** A step of 4 s on four job threads takes over 10 s on a re-run's one.

**Cause.** One time-out served for all steps.

**Fix.** The original gets 60 times as long for a step that the log shows finished. A patch gets at least four times what the original took.

**Cost.** A build that is not deterministic can take ten minutes to be called hung.

**Test.** `tests/e2e/patch/test_stalled_steps.py`.
