# Losses and holes that no server can know of
Kind: lost data and security. State: partly fixed.

**Found by** models that read the design, and by `known-1-emptied-recorders-confirm`, which now passes.

Each argument gives two histories in which every server that answers has the same disk and gets the same messages. In one the answer is right, and must be given. So it is given in the other too.
The tests are expected failures, in `src/gateway/open_bugs_test.cpp` but for the first.

| Bug | The history in which the same answer is right | Test |
|---|---|---|
| Recorders that have lost every disk, and reach no witness, found a ledger (K1) | A new cluster whose other machines were never started | `Founding.DISABLED_EmptiedRecordersConfirmNothing...` |
| Edits go if every keeper that answers is on an old disk, and the gateways have restarted (K6, and what is left of K2) | A power cut at the moment when those disks were copied. A cluster must come back from that by itself | `AnEditOutlastsEveryKeepersOldDisk` |
| Before a new ledger has had a quorum, any recorder with the credentials takes marks (K3) | That recorder is one of the set-up's. F8 needs no quorum, so it cannot wait to be told | `AStrangerTakesNoMark...` |
| A mark that loses every copy before its enrolment is not listed as lost (K5) | Nobody pressed. With no quorum only its holders knew, and with no gateway they know once its next hold comes, within about 10 s | `AMarkThatLosesEveryCopyWhileThereIsNoQuorum...` |
| An edit with no version, held up on its way to a gateway, undoes a later one (K30) | Its sender made it after the other. The bytes are the same | `AnEditWithNoVersion...` |
| A server that is cut off takes a revoked token | The token was not revoked. Recording and re-runs must go on in a split | `ARecorderThatIsCutOff...` |
| A revocation goes with the last disk that knew of it | The token was never revoked | `ARevocationOutlastsEveryDisk` |

## A second reading

A model that wrote none of this checked five arguments against the code and their tests. For each, it looked for anything that differs between the two histories and that a server could read.

| Bug | What was checked | Outcome |
|---|---|---|
| K1 | What a founder reads, what the case wipes, and where the packaged service keeps its folders | **The argument was too wide.** Only the data folders are lost in the case, as in most real faults. [A note in the cache](../emptied-keepers.md#the-recorders-note) tells the histories apart, and the case passes. For machines that lose everything, it holds |
| K1, by `init` | `init` runs once, on the operator's machine, and reaches servers only through `server.toml` | It holds. That file is the same in both histories, so only its age differs, and a late set-up has that age too |
| K6, and K2 | The test puts back every recorder's whole disk, and its gateways have no folder | It holds: no disk has the edit, so nothing can return it. Were only data disks put back, a note elsewhere could tell of the loss but not undo it, and would cost a second sync for each change. That was not built. With three old disks, a quorum can be just those and keepers that missed the entry |
| K3 | `recorders` need name only three, and a press needs no quorum | It holds. A stranger has the settings and the empty folder of an unnamed recorder of the set-up. To refuse both would stop F8 on most of a new cluster while it has no quorum |
| K30 | The test's gateway gets the request only after the later edit is answered | It holds. The sender's giving up can be held back with the request. Only a version, or the sender's clock, could date it, and no change may rest on a clock |

## What would end them, and why it was not done

- **A right to found that `init` dates.** The case wipes its disks about a minute after `init`, so any limit that allows a set-up allows that too. A limit of days would protect older clusters with new keys. But a late set-up, a fast calendar and a recovery under the old key would each get no ledger until `tickrec rebuild`, and the steps of set-up are to stay. This was argued, and not built.
- **A gateway that notes the newest entry on its disk** would catch old keepers only while its own disk is newer. A restore of whole machines takes that back too. Not built.
- **Refusing edits with no version** breaks every script that follows the API's page. `tickrec edit` and `release` send one.

## A gateway that was never admitted reads and edits

This one is a choice. It has the servers' credentials, with which any recorder gives it every mark, so a refusal there would protect nothing. Admission guards against a drill's mistakes: such a gateway releases nothing, and an edit keeps its history.
Refusing its edits would stop them on a replacement gateway that works today. `AGatewayThatWasNeverAdmittedEditsNoMark` has it.

**Cost.** None.

**Also shown by** known-2-two-keepers-go-back, known-3-test-recorders-take-marks.
