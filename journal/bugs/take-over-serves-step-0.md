# `--take-over` gave the server step 0's world, and named the marked step
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** In a young room with no step after the mark, the server was at step 300 with the world of step 0.

**Cause.** "Starts at step 0" meant both "the steps that are tried start there" and "the patch must play from there". With no patch, nothing then played on.

**Fix.** Only a patch can start from step 0, and an assertion checks the step of the world that is served. A crash is taken over from the step before it, which had been an error in older rooms.

**Cost.** None.

**Test.** `tests/e2e/replay/test_serving.py::test_a_take_over_at_the_end_of_a_young_room_has_the_marked_world` and `test_a_crash_is_taken_over_from_the_step_before_it`, seen to fail without the fix.
