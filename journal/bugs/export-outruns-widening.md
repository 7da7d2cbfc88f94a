# A re-run or export right after a widening lacked it
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** Among 200 recorders, with the widening on three new holders, 8 of 16 look-ups through a gateway gave the old window.

**Cause.** A gateway that knows a mark asks only the holders in its index, and a large fleet's reports wait their turn.

**Fix.** Recorders report a widening at once, and its maker answers only when each gateway of its settings lists it, or has had a second.

**Cost.** A widening takes a second longer while a gateway is frozen.

**Test.** `Changes.AWideningIsAnsweredOnlyOnceAGatewayWhoseNewsIsLateHasIt`, seen to fail without the fix.
