# A widening that did not fit kept its mark's window from being repaired
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** A holder was lost, and the only other recorder had room for the windows but not the widenings. When two more machines went, up to half the marks were lost.

**Cause.** Both holds were in one order, which stopped at the first refusal.

**Fix.** All marks' first windows are copied before any widening, and an order goes on past a hold that has no room.

**Cost.** None.

**Test.** `RepairerTest.AWideningThatFitsNowhereKeepsNoOtherHoldShort`, seen to fail without the fix.
