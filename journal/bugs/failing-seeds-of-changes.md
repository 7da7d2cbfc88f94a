# Five seeds of the simulation of changes failed
Kind: verdict. State: fixed.

**Found by** `tickrec-simulate SEED --changes` at 7408c4a6, in 1,680 seeds from 1,000 on. None had lost a mark, and no cause was in the keepers.

| Seed | How it showed | Cause | Fix |
|---|---|---|---|
| 1632 | With no fault, the ledger had only seven keepers of nine | A gateway with an empty disk, and no ledger in reach, answered the undo of a drain with "no such recorder". The operator believed it, and the drain stayed | Unconfirmed, that answer is "try again" |
| 2440 | "Draining" was told after its undo | A gateway that is cut off may say that a drain is not done yet, but did not say that this was old | The answer says how old it may be, as a list does |
| 1956 | A window shrank | One gateway showed a widening that the ledger did not have yet, and called that confirmed. The next gateway had not heard its holders | A confirmed answer first enrols the widenings that it may show. One that is not saved is not shown while an enrolled window is in reach |
| 2117 | After a rebuild, marks on the one disk that was left were `lost` | They were spare copies, rightly dropped 70 s before. The disk was full then, so their erasures were never written, and the disk and its recorder disagreed for good | An erasure is written once there is room |
| 2554 | A copy of a server would lead | The simulation's mistake. An emptied recorder was killed before it had heard of the ledger, and the copy of that folder became a new, empty recorder, as it should. The simulation had guessed at such folders by the time since their start | It now starts such a copy apart, and leaves it out only if it takes a new id and has no mark |

**What it costs.** A read that meets a new widening waits for one entry. A full ledger refuses that entry, and its lists stay confirmed, since a release needs one.
A widening can then be missing at a second gateway until its holders have reported there.

**Tests.** `Changes.ANewGatewayThatCannotAskTheLedgerDeniesNoRecorder`, `Changes.AGatewayThatMissedAnUndoSaysHowOldItsWordOfTheDrainIs`, `Widening.*` and
`Repairing.ASpareThatIsDroppedOnAFullDiskIsErasedOnceThereIsRoom`.
