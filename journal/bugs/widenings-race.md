# Of two widenings at once, the mark opened only one
Kind: re-run. State: fixed.

**Found by** two model testers.

**How it showed.** Both were acknowledged, and `show` and `rerun` had only the longer.

**Cause.** The window was the widest hold, and each widening took in only the holds that it saw.

**Fix.** The window is the union of the holds. See [widening-voids-guarantee](widening-voids-guarantee.md). A mark is `short` if a hold that is out of reach has any step that the rest lack.

**Cost.** None.

**Test.** `MarkWindow.IsTheUnionOfTheHoldsThatGuaranteeSomething`. `tests/e2e/cluster/test_widening.py::test_widenings_that_know_nothing_of_each_other_both_count` runs the real programs, but cannot force the race: it passed without the fix in the one run that was made.
