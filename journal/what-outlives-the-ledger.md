# What must outlive the ledger's rows

Four faults had one cause: only the keepers' table knew something, and it was lost, forgotten or out of reach. Each had a failing test. The options that were not chosen were argued, and not built.

## Edits, when every keeper's disk is lost

Running gateways had every edit, and dropped them when the rebuilt ledger's snapshot came. They now hand over what that snapshot lacks, as old keepers do.
To have `rebuild` fetch them would miss a gateway that is cut off just then, and a ledger that empty recorders found by themselves.

Handed-over edits used to be ordered by calendars, which lost the later of two if a clock had gone back. An edit's place now starts above all earlier ones after a rebuild, so a lost row goes back under its own key, in any order and any number of times.

**What is left.** If every gateway has restarted too, no copy exists. That is up to nine machines and all gateways at once, where the promise is any two. A gateway that has restarted confirms answers without those edits until another has handed them over, since it cannot know of them.

## Purges, once their rows are forgotten

Rule 19 forbids a row for every purge, and rule 25 forbids deleting a mark because it has none.

| Option | Why not |
|---|---|
| Keep just the ids | 10 bytes a purge still grows with age: 9 MB a day at ten marks a second |
| Keep them on the keepers' disks | Exact, and the best in the end. Snapshots, checksums and the judge all take the table from memory, so it waits until the rest of the table moves too |
| Ask the old holders, which keep tombstones | They are the disks that were restored |
| Doubt every mark that has no row and is older than the forgotten purges | A full ledger both forgets and stops enrolling, so it would doubt every new mark |
| **A Bloom filter of fixed size, and that test of age** | Chosen |

A mark that both tests name goes to the bin with no end date. The answer says "it seems", an undo brings it back, and nothing but a person destroys it. Until a gateway has put it there, a re-run says that the ledger has not confirmed it.

**What is left.** No bounded memory can tell every purged id from every other, so some error must remain, and this one is on the side that loses nothing. A sound mark is taken for purged only if it was never enrolled, and its holders have restarted or held it for an hour.
By calculation the chance is then about one in ten million after a million forgotten purges, one in 2,000 after ten million, and a third after a hundred million. A unit test checks the middle figure to within a factor of two.
A forgotten withdrawal is not in the filter, since a refused press is tried again under the same id. A backup can thus list a press that was refused, and it re-runs.

## Revoked certificates, for rooms and commands

| Option | Why not |
|---|---|
| Certificates that soon expire | The cluster's key would have to be on a server, and a wrong clock would stop recording |
| Ask a second server before trusting the first | A thief who can answer at one address can answer at both, and F8 would need both |
| Prove the token without showing it | Servers of ff0cc037 need the token, so a thief would claim to be one. It would still get the recording |
| **Every server tells every caller, which keeps it on disk** | Chosen |

The cluster's key signs each notice. Otherwise a thief could have a machine shun the sound servers for good.

**What is left.** A machine that has had no new file, and has reached no sound server since the revocation, has had no message that differs from before. No design can have it act differently.

## The bin, after a recorder restarts

A list of the bin in the recorder's standing would be written whole at each release. Each hold already has a small receipt, which now says whether its mark is in the bin.
It is not synced, and may be out of date. That costs nothing but a wrong count of the share until a keeper is heard, since only the ledger purges.

A model that built none of this read what is left, and agreed.
