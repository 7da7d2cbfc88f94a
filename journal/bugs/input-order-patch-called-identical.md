# A server's patch that takes its inputs sooner was "Equivalent"
Kind: wrong answer. State: fixed.

**Found by** a model tester.

**How it showed.** The patch read its packets before its frame, and not after. By itself it moved each player a frame sooner.

**Cause.** A re-run is given the inputs that the live room took in that step. Nothing noticed that it was given none while its own were waiting.

**Fix.** That is now the doubt `decoder`, as other bytes are. What the patch would have done cannot be played, since its inputs come from the log.

**Cost.** Such a patch is `inconclusive`.

**What failed.** The first fix also doubted a true fix of a crash, which goes on to ask for inputs that the room died before taking. Now only a step that both builds finish alike counts.

**Test.** `tests/e2e/servers/test_patched_servers.py::test_nor_is_one_that_takes_its_inputs_a_frame_sooner`, seen to fail without the fix.
