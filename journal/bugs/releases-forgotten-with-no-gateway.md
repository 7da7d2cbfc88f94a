# With no gateway, a release or an edit was lost with its three disks, however far apart they died
Kind: loss. State: fixed.

**Found by** a model tester of the core, in its record of a cluster under faults.

**How it showed.** Four disks were lost one after another while no gateway ran. Two old disks then came back, and released marks were listed and re-ran for good. By reading, an edit that its mark's holders had missed went the same way.

**Cause.** Recorders counted only holds. Tombstones, and edits on recorders that do not hold their mark, were left to gateways.

**Fix.** `LedgerRepair` goes through a recorder's ledger when the recorders that answer it have changed. It hands such edits to the mark's holders, and copies each tombstone that is short. To count among the directory's links was rejected: they only lead forward, so in a large fleet each new holder would take its copy for the only one, and pass it on round the ring. The roster also has those behind. A model tester showed two holes in the first version: holders passed no edits to each other, and a recorder in a crash loop put the work off for good. A holder that comes back with an older folder has the same id, so that loss is still seen only by a gateway.

**Cost.** Spare tombstones are never dropped. A reboot of over 20 s with no gateway leaves some, and in a fleet of over 32 a tombstone may get nine copies. Each change among the recorders in an outage of the gateways reads the archives, and costs a look-up for each mark that has edits.

**Test.** `LostCopies.OfAReleaseAreReplacedWithNoGateway`, which was an expected failure, `OfAnOldReleaseAreReplacedOnceEachAndNotAfterAReboot`, `OfAnEditThatItsMarksHoldersMissedAreHandedToThemWithNoGateway`, `OfAnEditAreHandedToHoldersThatHaveComeBackWithoutIt`, `OfAReleaseAreReplacedThoughAnotherRecorderKeepsCrashing`, and `InAnyFleet.RecordersReplaceLostTombstonesWithoutPassingThemRoundTheRing`. Each was seen to fail without the fix.
