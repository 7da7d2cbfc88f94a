# A patch that crashes one step later was proved to fix a crash
Kind: verdict. State: fixed.

**Found by** a model tester, who tested a null pointer in one of the two places that use it.

**How it showed.** "Proved" if the crash needed three inputs in one step, or if the game looked for a file in every step.

**Cause.** A crash's recording ends at the crash. Every play was nudged, so none had the coincidence and then another step. And a
play that ended for want of a reading counted as passed, if it had reached the failing step.

**Fix.** The recorded inputs are played unmoved with 10 s after them, and also one to three steps late. After the recording, small
files stay as they were last seen and random bytes are new (`later_readings.hpp`), so a true fix of such a game is still proved. A
play counts only if it gets a second past the bug, and the unmoved one must.

**Cost.** Four more short plays. A patch that reads a new file within a second after the crash is `inconclusive`.

**Test.** `tests/e2e/checks/test_other_plays.py::test_a_crash_that_is_put_off_by_one_step_is_not_fixed` and
`test_a_patch_that_cannot_be_followed_past_the_crash_is_not_proved`, seen to fail without the fix.
