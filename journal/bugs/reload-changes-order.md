# A comment was proved, since a reload changed the order of `pairs()`
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** A script's scratch table had once been large. The reload made an empty one of another capacity, so a patch that only adds a comment differed, and on a late mark was "Proved".

**Cause.** A table's capacity is not compared, and nothing tried a reload without the patch.

**Fix.** Before a departure is put down to a patch that edits an asset, the original takes its own world over and reloads its own script. If it then plays otherwise, the patch starts from
step 0. If the original has no hook for that asset, the patch's code takes over and is served the old script. What it then does otherwise counts, unless it does just the same
without a reload. A model tester suspected that hole, and a comment was indeed proved through it. At first only the first field of the two was compared, and another tester hid the reload behind a counter of the same step.
A third hid it behind 64 values, so two lists that are full no longer count as the same.

An original that loses state by a reload shows nothing, so there the bug is open on a late mark. No old script can be reloaded, and to doubt those would refuse every patch that first makes its script safe.

**Cost.** One more play of the window for a script's patch that differs, and up to two more if it brings the hook. Such a patch needs `--from 0` on a late mark if its code first changes 32 values or more at once.

**Ended by** [swapping functions](../swapping-lua-functions.md), which replaced the reload and these guesses.

**Test.** Its cases are in `tests/e2e/patch/test_scripts.py`.
