# An export that followed an edit left it out
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** Among 20 or more recorders, `edit`, `export` and `release` in a row lost the edit in up to two tries of three.

**Cause.** The export took the edits from the cache of any gateway.

**Fix.** It has the gateway ask the mark's holders first, as an edit does. `tickrec show` asks in the same way, since a test that edited a mark and then showed it failed now and then.

**Cost.** A round trip for each export.

**Test.** `Changes.AFreshDescriptionHasAnEditThatAnotherGatewayHasJustMade`, seen to fail without the fix.
