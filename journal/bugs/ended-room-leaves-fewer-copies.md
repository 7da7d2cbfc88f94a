# A room that ends while a recorder is tight leaves fewer copies
Kind: lost data. State: fixed.

**Found by** a model that read the code, the manual or the journal. Another wrote its test.

**How it showed.** One of three recorders had no room for a base. The room ended, and that recorder never got the steps, though it had room again.

**Cause.** The uplink [offers such a base again](passed-over-base-counts-as-copy.md) only while it runs.

**Fix.** A gateway notes each session that streams to a tight recorder. Once its room has ended, the repair of history copies whatever has too few copies, to any recorder that is not tight.
The first version gave up when a recorder that no longer called itself tight evicted the copy at once. Now the job then waits for room to spare, for as long as the steps are kept anywhere.
An uplink that waited would stay for as long as disks are full. A recorder that fetched the steps itself would forget them at the restart that raises its budget.

**Cost.** Such sessions count as repairs that wait. As for all unmarked history, the job is only in gateways' memory: it goes if they all restart after the tight recorder has evicted the session or got room.
Steps whose base all three recorders passed over have no copy to repair from. The recorders log them as evicted.

**Test.** `TightDisksAndAnEndedRoom.*`. The first is the former expected failure, with a gateway added, since only gateways repair unmarked history. `TightDisks.DISABLED_GetAnEndedRoomsStepsWithNoGateway` is the expected failure for what is left.
