# A comment was proved, since a reload changed the order of `pairs()`
Kind: verdict. State: partly fixed.

**Found by** a model tester.

**How it showed.** A script's scratch table had once been large. The reload made an empty one of another capacity, so a patch that only adds a comment differed, and on a late mark was "Proved".

**Cause.** A table's capacity is not compared, and nothing tried a reload without the patch.

**Fix.** Before a departure is put down to a patch that edits an asset, the original takes its own world over and reloads its own script. If it then plays otherwise, the patch starts from
step 0. An original that has no hook, or that loses state by a reload, shows nothing, so there the bug is open on a late mark. To doubt those would refuse every
patch that brings its own hook.

**Cost.** One more play of the window for a script's patch that differs.

**Test.** `tests/e2e/test_reloads.py::test_an_order_that_a_reload_changes_proves_nothing`, seen to fail without the fix. The test after it is expected to fail.
