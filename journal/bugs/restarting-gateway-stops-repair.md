# A gateway that keeps restarting stops all repair
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** With the only gateway restarting every few seconds, a mark that had lost a holder stayed short for good.

**Cause.** Recorders left repair to any gateway that answered. A gateway repairs only once it has run for longer than the grace, and only if it can call recorders.

**Fix.** A recorder counts copies until a gateway that has caught up says that none is short. It acts on a hold that has been short for 25 s, in which no gateway had it copy anything.

**Cost.** Recorders take a census every 10 s while any mark is short.

**Test.** `Operations.RepairGoesOnWhileTheOnlyGatewayKeepsRestarting`.
