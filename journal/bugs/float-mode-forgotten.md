# A game's rounding mode was forgotten after each step
Kind: promise. State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** `fesetround` or flush-to-zero, set at the start, was gone in the next step.

**Cause.** Each call starts with the default modes.

**Fix.** The world's header keeps both control words.

**Cost.** Games must be rebuilt. A game that set a mode now computes with it, so its rebuilt self may differ from its old marks.

**Test.** `tests/e2e/replay/test_cxx_state.py::test_floating_point_modes_stay_set`, seen to fail without the fix.
