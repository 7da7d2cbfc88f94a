# A crash in `draw` was blamed on a step
Kind: verdict. State: fixed.

**Found by** a model tester, with a null pointer that only `draw` follows.

**How it showed.** The API said that the game crashed in a step which the room had finished, and could not show the marked step.

**Cause.** A worker draws every step that it plays, before the step's answer.

**Fix.** If that play ends early, other than where the live room did, it is played again with no drawing from there on. If it then
gets further, the frames say that `draw` fails. That also covers a `draw` that changes the world.

**Cost.** The views of a diverging mark, or of a patch that crashes, play twice.

**Test.** `tests/e2e/cluster/test_worker_views.py::test_a_fault_in_draw_is_not_blamed_on_a_step`, seen to fail without the fix.
