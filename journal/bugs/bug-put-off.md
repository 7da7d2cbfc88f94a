# A patch that only puts a bug off, or makes it far rarer, is proved
Kind: verdict. State: fixed.

**Found by** the project's own sets of patches, and again by two model testers.

**How it showed.** "Proved" for a patch that cures the bug until step 40,000, or only 30 times, or that turns one misfire in 100
into one in 500,000.

**Cause.** A proof is a finite number of plays, and for any such set some patch is right in just those.

**Fix.** Two kinds are now caught. The recorded inputs are played with the step number and clock 3,603,600 steps ahead, and that
counts if both builds fail in the step of the bug. And a new C or C++ integer that counts by one in that step is set to the end of
its range, and the step is played again; that counts if the integer never turns back in a long play. Doubting every such counter
would have refused a true fix that keeps a statistic. The rest is open. State that the original has too cannot be run out, since
the check may tie it to other state, and a true fix would then fail. A bug that is rarer than one in the steps played cannot be
met, and the same patch with odds of zero is a true fix. Only reading the code could tell them apart. The report says in how many
steps the patch was tested, and that a rarer failure is not ruled out.

Three more ways were weighed for the rarer bug, and none is general. More steps only move the line: to meet one misfire in 500,000 shots 99 times in 100
takes 2.3 million shots, which at 1 ms a step is hours, and a patch with odds of one in 10^8 passes those too. Asking that the code which
the original ran only in the failing step be gone, or be run, refuses a true fix that guards such code, and sees nothing once a compiler
has made the branch into arithmetic. Doubting a patch that changes only constants refuses the fix of any off-by-one. In general,
whether a patched step can reach the failure is whether a program reaches a line, which no program can decide.

**Cost.** One more short play, and for a patch with new state one more replay up to the bug.

**Test.** `tests/e2e/checks/test_other_plays.py::test_a_patch_that_cures_the_bug_only_in_a_rooms_first_hours_is_not_proved` and
`test_a_patch_that_counts_its_cures_must_have_no_limit`, whose false fixes were seen to be proved before. The two after them are
expected to fail.

**Closed** by [verdicts from exact evidence](../verdicts-by-graft.md). No finite set of plays can rule out the rest, so a proof now claims only those that it played.
