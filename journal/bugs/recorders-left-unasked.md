# A recorder was left unasked, or waited for in vain
Kind: verdict. State: fixed.

**Found by** `tickrec-simulate SEED --changes` at 5545acf1.

| Seeds | How it showed | Cause | Fix |
|---|---|---|---|
| 6495 | Steps that a mark holds were called evicted or lost | A holder was silent when the gateway asked for pieces, and up when it counted the silent | One that came up meanwhile, and was not asked, counts as unheard |
| 3360 | With three recorders left and no gateway, a press was not saved | The room knew one live spare. It asked for others only at the eight dead ones in its cache | It asks every recorder that it knows |
| 508, 863 | A gateway waited for a deleted clone | Probably this: a recorder that awaited admission was told of the clone, and named it once admitted | It is told of no fenced recorder |
| 1910 | The same | A copy of an empty folder became a new recorder. A gateway that had yet to find the ledger named it as a neighbour, and died. The next one heard of it from those, and named it again | A gateway names no recorder that may turn out to need admission |

With its fix, 6495 has the same history through the failure, and passes. The others pass too, but in a build that gave them another history, so that shows nothing.
A gateway that has heard only empty recorders cannot tell a drill from a new cluster, and still names them to each other.

In seed 20320, at e98f2486, a gateway went on waiting for a destroyed disk that had the only copy of a press which was never saved. We left that as it is.
A saved mark looks the same if its other two disks came back old before they had reported it, and the third may only be unmounted. Giving that disk up ends the wait.
`LostCopies.ThatWereNeverReportedLeaveTheLastDiskWaitedForUntilItIsGivenUp` shows both.

The simulation failed any wait once its faults were over, which was wrong for this one. It now allows a wait only if the disk was replaced, and had taken a press that was never acknowledged, enrolled or withdrawn,
that no disk has, and that the gateway calls unreachable. It then gives the disk up, and every gateway must stop waiting within 2 s.
With only that check changed, seed 20320 at e98f2486 and seed 200573 at e5262dd7 each meet this case once, and pass.
A model that did not write the check read it. It allows one more state than before, and was judged as strict about what the manual promises.

**Test.** Each failed before its fix: `GatewayTest.AHolderThatComesUpDuringALookUpMayHaveTheMissingSteps`,
`RecorderPool.AsksASpareThatNeitherItsSettingsNorItsCacheName`, `IndexTest.ARecorderThatAwaitsAdmissionIsNotToldOfAClone`
and `Fencing.ADeletedDrillThatAGatewayHeardBeforeTheLedgerIsNotWaitedForByTheNext`.
