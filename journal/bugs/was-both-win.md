# Two edits that each required a mark to have no owner both succeeded
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** Two `PATCH` requests with `was` at once both got 200, in 17 of 40 pairs.

**Cause.** The route checked the cache, and then edited.

**Fix.** The check is part of the edit, after the fresh read. A gateway changes a mark one request at a time, and claims it at its holders first. Two gateways that reach no holder in common, or only older recorders, can still both pass at the same instant.

**Cost.** One more round trip for an edit. If its gateway dies meanwhile, other edits of that mark wait up to 8 s.

**Test.** `Changes.OfTwoEditsAtOnceThatExpectNoOwnerOneIsRefused`, seen to fail without the fix.
