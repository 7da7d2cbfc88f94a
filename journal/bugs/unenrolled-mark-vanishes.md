# A mark that lost every copy while no gateway ran was not listed as lost
Kind: loss. State: narrowed.

**Found by** a model tester.

**How it showed.** By reading, and then in simulated time: a mark was saved with the gateways down, and its three disks were wiped a minute later. No list had it (K5).

**Cause.** Only gateways told the ledger of saved marks.

**Fix.** A mark's later holds name the one that it was saved with. A holder that hears no gateway then enrols it. At first holders counted the copies themselves. That took a thousand recorders 31,000 look-ups for 1,000 marks, where their test allows 12,000.

**Cost.** Three small changes for each mark while no gateway runs. What is left is in [what no server can know](what-no-server-can-know.md).

**Test.** `Operations.AMarkThatLosesEveryCopyWhileNoGatewayRunsIsListedAsLost`.
