# Losses and holes that no server can know of
Kind: lost data and security. State: open.

**Found by** models that read the design, and by `known-1-emptied-recorders-confirm`.

Each argument gives two histories in which every server that answers has the same disk and gets the same messages. In one the answer is right, and must be given. So it is given in the other too.
The tests are expected failures, in `src/gateway/open_bugs_test.cpp` but for the first.

| Bug | The history in which the same answer is right | Test |
|---|---|---|
| Emptied recorders that reach no witness found a ledger (K1) | A new cluster whose other machines were never started | `Founding.DISABLED_EmptiedRecordersConfirmNothing...` |
| Edits go if every keeper that answers is on an old disk, and the gateways have restarted (K6, and what is left of K2) | A power cut at the moment when those disks were copied. A cluster must come back from that by itself | `AnEditOutlastsEveryKeepersOldDisk` |
| Before a new ledger has had a quorum, any recorder with the credentials takes marks (K3) | That recorder is one of the set-up's. F8 needs no quorum, so it cannot wait to be told | `AStrangerTakesNoMark...` |
| A mark that loses every copy before its enrolment is not listed as lost (K5) | Nobody pressed. With no quorum only its holders knew, and with no gateway they know once its next hold comes, within about 10 s | `AMarkThatLosesEveryCopyWhileThereIsNoQuorum...` |
| An edit with no version, held up on its way to a gateway, undoes a later one (K30) | Its sender made it after the other. The bytes are the same | `AnEditWithNoVersion...` |
| A server that is cut off takes a revoked token | The token was not revoked. Recording and re-runs must go on in a split | `ARecorderThatIsCutOff...` |
| A revocation goes with the last disk that knew of it | The token was never revoked | `ARevocationOutlastsEveryDisk` |

## What would end them, and why it was not done

- **A right to found that `init` dates.** The case wipes its disks about a minute after `init`, so any limit that allows a set-up allows that too. A limit of days would protect older clusters with new keys. But a late set-up, a fast calendar and a recovery under the old key would each get no ledger until `tickrec rebuild`, and the steps of set-up are to stay. This was argued, and not built.
- **A gateway that notes the newest entry on its disk** would catch old keepers only while its own disk is newer. A restore of whole machines takes that back too. Not built.
- **Refusing edits with no version** breaks every script that follows the API's page. `tickrec edit` and `release` send one.

## A gateway that was never admitted reads and edits

This one is a choice. It has the servers' credentials, with which any recorder gives it every mark, so a refusal there would protect nothing. Admission guards against a drill's mistakes: such a gateway releases nothing, and an edit keeps its history.
Refusing its edits would stop them on a replacement gateway that works today. `AGatewayThatWasNeverAdmittedEditsNoMark` has it.

**Cost.** None.

**Also shown by** known-2-two-keepers-go-back, known-3-test-recorders-take-marks.
