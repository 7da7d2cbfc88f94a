# A confirmed list had a mark that had just been purged
Kind: verdict. State: fixed.

**Found by** the simulation of 1,000 recorders.

**How it showed.** Two gateways listed marks 0.1 to 0.7 s after their purges, and called the lists confirmed, against rule 31. The marks had no version, so the gateways had no row for them.

**Cause.** A gateway learns of a purge when the mark's row goes. A mark that it knows only from recorders has no row, and it asked the ledger about such a mark too seldom. There were three ways through:

- A hold that looked new was never asked about, though its report can be older than its purge.
- A mark that was purged before it had a row changed nothing that a gateway follows.
- A report could arrive between the confirmation and the search.

An earlier try closed only the first, and did not help.

**Fix.** A mark with no row is asked about when it appears, and again whenever the ledger's count of purges and withdrawals rises. Those questions are settled once more after an answer has been made.
If they bring a purge to light, the answer is made again. After four tries it goes out as unconfirmed.

Following every purge would be simpler, but each gateway would load and keep a million rows.

**Cost.** At most ten reads of the ledger a second for each gateway, while marks are being made. A list waits for one more only if a new mark was reported in those milliseconds.

**Test.** `LateReports` has one for each way, and all three failed before. `Simulation.AThousandRecordersKeepEveryRule` first showed it when a gateway's look-up came to wait 250 ms for the ledger,
which `GatewayTest.AFrozenHolderDelaysNoLookUp` needs.
