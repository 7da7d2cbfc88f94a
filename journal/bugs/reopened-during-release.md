# An edit was acknowledged while another gateway released its mark by the old status
Kind: loss. State: fixed.

**Found by** a model tester, who was given the fix to break.

**How it showed.** `release --status fixed` through one gateway raced an edit to `open` through another. In 4 of 96 tries the edit got 200 and the mark was released.

**Cause.** The edit could come between the release's fresh read and its tombstones.

**Fix.** Both claim their marks at the holders first. Gateways that reach no holder in common are not kept apart, and nor are those of older recorders.

**Cost.** A round trip for each edit.

**Test.** `Changes.AnEditThatRacesAReleaseByFilterIsRefusedOrSavesItsMark`, seen to fail without the fix.
