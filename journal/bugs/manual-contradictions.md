# Pages of the manual contradicted each other, and some tests passed without running
Kind: promise. State: partly fixed.

**Found by** a model reader of the manual and the tests.

**How it showed.** Among others: the README gave the figures of a run without saying that it failed two gates, `game.h` forbade the files that the manual allows, and three behaviours had lost their sentence. Without root, three tests of the load driver passed with no load.

**Cause.** Pages were changed one at a time.

**Fix.** Each page now says what the program does, and those tests say that they skipped. Not changed: `api.md` still promises that fields are only added, though an earlier release renamed two. The changelog has that break. CI still enforces no promise about time, since no test may depend on a speed.

**Cost.** None.

**Test.** None for the pages. `tests/e2e/cluster/test_load.py` reports the skips.
