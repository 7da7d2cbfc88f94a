# `--serve` ended before the marked step of a long window
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** A window of 15 minutes was served for ten.

**Cause.** The log's end was looked for within ten minutes of the first step.

**Fix.** It looks on until it is past the window, or meets a gap.

**Cost.** None.

**Test.** `tests/e2e/replay/test_serving.py::test_a_window_of_over_ten_minutes_is_served_to_its_end`, seen to fail without the fix.
