# A build differed from itself, in a session that was taken over at step 0
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** "Differs: the patch first changes step 0: outgoing messages".

**Cause.** A room that takes a world over sends nothing at that step, and logs so. That was compared with what the patch sends as it creates its world.

**Fix.** The messages of step 0 are not compared in a session that has a parent. That mends stored sessions too.

**Cost.** None.

**Test.** `tests/e2e/replay/test_serving.py::test_a_session_that_was_taken_over_at_step_0_is_like_itself`, seen to fail without the fix.
