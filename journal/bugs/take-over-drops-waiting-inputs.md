# A take-over lost the inputs that a server had put and not yet taken
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** The live room applied a move in the step after the mark, and its take-over never did.

**Cause.** Decoded inputs wait outside the world, and the log had each only once it was taken.

**Fix.** A step that ends with some waiting logs them, and a take-over starts with those. To use what a re-run puts would miss those from before its checkpoint.

**Cost.** An input is logged again for each step that it waits. Past 64 kB of them the take-over says how many it lacks. Earlier marks have none.

**Test.** `tests/e2e/servers/test_sockets.py::test_a_take_over_has_the_inputs_that_were_waiting`, seen to fail without the fix.
