# A cut-off gateway called a working recorder safe to stop
Kind: loss. State: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** It had seen an earlier drain finish, and not its undo. Stopping three such recorders left 1 or 2 of 40 marks out of reach.

**Cause.** A drain that was over needed nothing stored, so nothing checked how many machines the gateway heard.

**Fix.** "Safe to stop" needs a fresh word from the recorder itself, or from more than half the machines.

**Cost.** With half the machines silent, a silent recorder is not called safe until they are back or given up.

**Test.** `Membership.AGatewayThatIsCutOffCallsNoSilentRecorderSafeToStop`, seen to fail without the fix.
