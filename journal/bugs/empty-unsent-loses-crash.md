# `unsent = ""` silently turned keeping off
Kind: loss. State: fixed.

**Found by** a model tester who was asked to break an earlier fix.

**How it showed.** A crash in an outage lost its mark once its uplink was killed, and `--send-unsent` exited 0.

**Cause.** My fix of settings-misread stopped reading an empty path as the folder of the settings, and nothing refused it.

**Fix.** An empty `unsent` or `data` is refused, as an empty `machine` is.

**Cost.** None.

**Test.** `tests/e2e/install/test_options.py::test_a_line_that_would_be_misread_is_refused`. The tester's script fails without the fix.
