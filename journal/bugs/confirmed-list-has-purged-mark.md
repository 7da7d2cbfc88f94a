# A confirmed list had a mark that had just been purged
Kind: verdict. State: open.

**Found by** the simulation of 1,000 recorders.

**How it showed.** Two gateways listed marks 0.1 to 0.7 s after their purges, and called the lists confirmed, against rule 31. The marks had no version, so the gateways had no row for them.

**Cause.** Not known. It did not help to ask the ledger about each new mark while some purges are unknown.

**Test.** None fails as the code stands. `Simulation.AThousandRecordersKeepEveryRule` shows it once a gateway's look-up waits 250 ms for the ledger, in place of `kLedgerTime`
(`src/protocol/mark_lookup.cpp`). That is the change that `GatewayTest.AFrozenHolderDelaysNoLookUp` needs: two frozen keepers of five delay a look-up by 0.4 s, and it allows 0.3.
