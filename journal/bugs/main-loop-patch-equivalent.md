# Changed state on a server's stack was "Equivalent"
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** A server kept its game in a temporary, an array of variable length or a vector that its loop held in registers. A patch changed those values,
and no difference was found.

**Cause.** The comparer passed over what debug information does not name, and over all unnamed words of a changed function.

**Fix.** Unnamed live words of a frame are followed. In changed code, the blocks that they start are paired by size and order. A difference there is a doubt.

**Cost.** The verdict is `inconclusive`, since nothing names the value.

**Test.** `test_what_a_loop_keeps_on_its_stack_is_state` in `tests/e2e/servers/test_threads.py`.

**Also shown by** stack-array-equivalent, temporary-game-equivalent.
