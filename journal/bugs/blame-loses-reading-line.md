# `blame` lost the line that read a value
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** For `fread` and `recv` it named a line of tickrec's, and for `read` none.

**Cause.** The server's runtime counted as the game, and the stack was not unwound through the player's own code.

**Fix.** A function of the runtime's is a library's, and the player's program is given to the unwinder.

**Cost.** The unwinder reads one more program. That was not timed.

**Test.** `test_blame_names_the_line_that_read_a_value` in `tests/e2e/servers/test_threads.py`.
