# Backups

A mark did not outlive the loss of its three recorders. Exports were no backup: each repeats its world, and comes back under a new id, which breaks every link to it.

| Option | Judgement |
|---|---|
| Copy the recorders' folders | Still possible. It takes three copies and all unmarked history, and brings back no single mark |
| An export for each mark | Rejected: 200 took 3.5 GB, where a cluster held three copies in 141 MB |
| Packs of objects, with an index | Not built. It makes fewer files, but opening one mark needs the index, and pruning rewrites packs |
| A file for each object, and an export without objects for each mark | Chosen. What is already there costs a `stat`, and every command that opens an export opens a backup's mark |

The ledger is not copied. Its members, votes and revocations belong to the old cluster, and edits are all that a mark needs from it.
They go in as new edits, so who made them and when stays only in the backup's file.

## Rules that came from asking what a second run does

- A backup of a half-recovered cluster must not empty the backup. So a mark leaves it only by a confirmed release, and a key keeps its edits unless the cluster has some.
- A recovery must not undo work. So it sets only keys that the cluster has never had, and passes over released marks.
- All windows go in before any lead-up. Otherwise a smaller cluster could fill with the first marks' extras.

## Figures

`bench/backup/run`, once, on a 32-core machine at a load of about 180: 200 marks of ten rooms with 40 MB worlds, beside four live rooms.

| | Time | Copied |
|---|--:|--:|
| First backup | 18.9 s | 209 MB |
| Second backup | 1.4 s | Nothing |
| With `--verify` | 2.1 s | Nothing |
| Recovery into a new cluster | 7.0 s | |

All 200 came back with their ids and edits, and re-ran identically. What a backup costs F8, and a backup of 50,000 marks, are not measured.
There is no S3 store and no standing policy, and the cluster does not list a mark that only a backup has.
