# After a split of 30 s, a release by filter took a mark that the other side had reopened
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** Seven machines were split four to three. The small side reopened a mark, and `release --status fixed` on the large side took it.

**Cause.** Three heard holders passed for all of them, but repair had made two of those, and they knew nothing of the edit.

**Fix.** While three machines are missed, a filter on edits or text takes no mark that has a silent holder, and [now none at all](filter-takes-edited-mark.md). The tester's script now stops sooner, since [the small side refuses the edit](split-was-both-win.md).

**Cost.** In a fleet with three machines down, such a release keeps those machines' marks until they are back or given up.

**Test.** `Changes.AReleaseByEditsKeepsAMarkThatWasReopenedOnMachinesThatAreNowAway`, seen to fail without the fix.
