# A recorder was left unasked, or waited for in vain
Kind: verdict. State: fixed.

**Found by** `tickrec-simulate SEED --changes` at 5545acf1.

| Seeds | How it showed | Cause | Fix |
|---|---|---|---|
| 6495 | Steps that a mark holds were called evicted or lost | A holder was silent when the gateway asked for pieces, and up when it counted the silent | One that came up meanwhile, and was not asked, counts as unheard |
| 3360 | With three recorders left and no gateway, a press was not saved | The room knew one live spare. It asked for others only at the eight dead ones in its cache | It asks every recorder that it knows |
| 508, 863 | A gateway waited for a deleted clone | Probably this: a recorder that awaited admission was told of the clone, and named it once admitted | It is told of no fenced recorder |

With its fix, 6495 has the same history through the failure, and passes. The others pass too, but in a build that gave them another history, so that shows nothing.
Seed 1910 looked like 508, and [still fails](more-failing-seeds-of-changes.md): its clone reported unfenced for two seconds.

**Test.** Each failed before its fix: `GatewayTest.AHolderThatComesUpDuringALookUpMayHaveTheMissingSteps`,
`RecorderPool.AsksASpareThatNeitherItsSettingsNorItsCacheName` and `IndexTest.ARecorderThatAwaitsAdmissionIsNotToldOfAClone`.
