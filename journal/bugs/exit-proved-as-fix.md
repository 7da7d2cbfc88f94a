# A crash that had become an exit was "Fixed"
Kind: wrong answers. State: fixed.

**Found by** a model tester.

**How it showed.** A server's patch called `exit(1)` in place of the crash, and passed 55 plays.

**Cause.** The steps after an exit are empty, and fail nothing.

**Fix.** A play reports its exit. One that the original does not make, and that nobody asked for, is a stop. With code 0 the verdict is `inconclusive`.

**Cost.** A fix that rightly ends the server there cannot be proved.

**Test.** `tests/e2e/servers/test_patched_servers.py`.
