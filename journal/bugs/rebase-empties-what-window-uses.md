# A rebase emptied what only the window's inputs use up
Kind: regression, never released. State: fixed.

**Found by** a model tester (`rebase-empties-what-window-uses`).

**How it showed.** With the start gone, a new list that the window's inputs empty was empty from the window's first step.

**Cause.** What counted as used up came from a new room that had played those very inputs.

**Fix.** Without the start, a second room plays only the joins. What that one still has keeps its first value.

**Cost.** One more new room, if the first has emptied something. What players would have used up before the window starts full.

**Test.** `test_what_only_the_windows_inputs_use_up_is_there_when_it_begins` in `tests/e2e/patch/test_rebased_shapes.py`.
