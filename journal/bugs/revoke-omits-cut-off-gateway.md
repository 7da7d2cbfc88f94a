# `revoke` did not name a gateway that had not heard
Kind: access. State: fixed.

**Found by** a model tester.

**How it showed.** It said "revoked on every recorder" while a cut-off gateway went on serving the token.

**Cause.** Only recorders were asked.

**Fix.** The gateway tells its peers, and names those that do not confirm.

**Cost.** `revoke` takes 2 s longer while a gateway is silent.

**Test.** `Operations.ARevocationThatMostMachinesMissSaysSo`.
