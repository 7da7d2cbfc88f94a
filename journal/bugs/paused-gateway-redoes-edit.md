# A gateway that stalled for a moment stored an old edit again, over a later one
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** A gateway was paused during `edit --status fixed`, and the command went on through another. A later `reopened` was acknowledged. The first gateway woke, and the mark was `fixed` for good.

**Cause.** Each gateway made its own fact of the one request. The paused one numbered its fact by the time at which it woke.

**Fix.** Of the facts that one request has made, only the first counts, in gateways and in a recorder's own drain. To number a fact by the time before the pause would still fail with a fast clock. An edit also gives up if its gateway was held up for 4 s, since its claims then no longer guard `was`.

**Cost.** None.

**Test.** `Changes.AnEditThatAPausedGatewayStoresLateDoesNotOverruleALaterOne`, seen to fail without the fix.
