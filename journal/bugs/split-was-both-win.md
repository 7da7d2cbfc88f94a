# In a split, two edits with the same `was` were both acknowledged
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** Seven machines were split four to three, with a holder on each side. Both edits got 200, and one was later lost.

**Cause.** Claims pass over silent holders, and one heard holder was enough.

**Fix.** While three machines are missed and one is a holder, an edit needs half the machines, and one with `was` over half, which [was not enough](was-misses-unheard-edit.md). A majority of the holders would not do, since repair gives each side one.

**Cost.** The smaller side of a split cannot edit marks that both sides have.

**Test.** `Changes.InASplitOnlyTheLargerSideEditsAMarkThatBothHave`, seen to fail without the fix.
