# A write that capture misses gives a wrong live hash, and goes unnoticed if it is soon overwritten
Kind: re-run. State: open.

**Found by** reading the code. It has never been seen in a game that keeps to the rules.

**How it showed.** Only in a test that writes the world from outside the game. A model tester compared 21,731 steps of four builds with and without write marks, and no hash differed.

**Cause.** A step checks eight pages, and a whole world is checked only every 10 s or more.

**Fix.** To notice every such write, each step would have to read the whole world, which takes over 2 ms. So this is left. A mark with a wrong hash fails its proof, and is listed so.

**Cost.** None.

**Test.** `Capture.DISABLED_AShortLivedWriteThatHasNoMarkIsHashedOrNoticed`, which `tests/e2e/test_open_bugs.py` expects to fail.
