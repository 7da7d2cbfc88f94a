# Three recorders on one machine acknowledged a press if `machine` was empty
Kind: loss. State: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** With `--machine "$UNSET"`, a press was saved on one machine.

**Cause.** A recorder with no name is counted by its address.

**Fix.** An empty name is refused as the settings are read.

**Cost.** None.

**Test.** `tests/e2e/install/test_options.py::test_a_line_that_would_be_misread_is_refused`, seen to fail without the fix.
