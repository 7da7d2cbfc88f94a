# Old marks in a bucket

A studio keeps reports for 90 days and marks for years, and each mark took its bytes three times on recorders' disks.
The aim was a store that holds old marks with no new commands, and leaves no mark with one copy, or one copy of its key.

## Where it joins the cluster

The plan was a special recorder whose packs are in a bucket. Nothing but the last row was built.

| Option | Judgement |
|---|---|
| One such recorder in front of each bucket | A replicated store and one hot copy are on two recorders. Destroy those two, and the mark waits for an operator to start another, with a key that they kept somewhere. Two such recorders are two writers, and MinIO ignores `If-Match` on deletes. So it is unsafe, and rule 51 was changed |
| The same, as an `os::Disk` under today's recorder | The least code, with the same fault. Each small sync would be an object, and the scrub would read the bucket four times a day |
| A hot copy turns into a cold one in place | A hold's record never changes. To drop it and keep it again leaves two copies meanwhile |
| **A note of the packs is one more hold of the mark** | Chosen. Repair puts its keys on three machines, purges end it, and the directory finds it, with no new code. Any of the three serves the mark |

The planner sees a store as one or two more machines, so hot copies go as any spare does, and come back as after any loss.

## Packs

| Option | Judgement |
|---|---|
| An object for each file | 622 requests and 1.33 s for a mark, in a prototype |
| A pack for each session, and shared ones for maps | A purge rewrites a pack, which needs one writer |
| Packs for each mark alone | No sharing to get wrong. But four reference marks would take about twice the room, and each mark of a large engine its whole build |
| **Packs cut by content, with a claim for each mark** | Chosen. Four reference marks on two maps took 57 MB, where one hot copy of them took 53 |

Packs are read whole. Ranges would save bytes, but a re-run asks each holder for 1 MB at a time, so a 20 MB world would wait for twenty requests in a row from a last holder.
Keys follow from the objects' ids, so there is no master key to lose, and two marks can share a pack without asking each other.

What we assume of S3 was checked against Amazon's pages. A write is seen by later reads and listings. A listing may be short and yet not the last, so an empty page deletes nothing.
`If-None-Match: *` is used only for the store's id. Signatures are tested with Amazon's own examples. Only MinIO has been run, and no NFS.

## Backups

A backup in a bucket uses the same packs and claims. Its notes must outlast every recorder, so they are in the bucket too, under a secret of the operator's.
Each run lays them out in a temporary folder, so one body of code decides what is copied, set aside and pruned in either kind.

A backup in a folder keeps a file for each object. Users' scripts open its marks as exports with no secret, and it shares single objects, which packs do not.

## What went wrong

- The simulation's seed 23 packed a press that two recorders had taken and repair had given a third copy. Its room then withdrew it, and the note lived on.
  A note now ends when all its holds have, and claims name their holds, so that the room's next attempt keeps its own.
- Only marks with all their copies were packed at first, and only from hot copies. In seeds 59 and 82 a store was emptied while the shares were full, so its marks could be neither copied back nor packed again.
- In seed 228 a move for a large window went on for ever. Its copy took 1 kB more than its hold's bytes, crowded the target, and was dropped there. The target now enforces that limit, as it did the 90%.
- A second model flipped a bit in every pack of one store. Re-runs mended only what they read, and the mark was lost once the other store was emptied too. Any damage now hurries the scrub.
- `show` first listed the note among a mark's holds. `backup` would have waited for ever to copy it, in 0.3.0 too. No reader sees a note now.
- Orders to pack first waited for the upload. A slow store would have timed them out, and halved the pace of real repairs. They now return at once.

## Under load

`bench/workloads/cold.toml` damages every pack of one store as a machine is lost, and later hides that store for 50 s as another is. In one run, at a load of 40 to 75, every gate held.
All 682 re-runs were exact, and each repair took 5.7 s.

## Trade-offs

When a store fails, copies that make up for it stop at 80% of a share. Years of marks do not fit, and to fill the shares would stop F8 for a fifth more marks.
The rest stay at their other copies, and are listed as short.

The three holders of a note each read a mark back, so a move downloads it four times. That proves their keys and that they see one store, which no cheaper check does.

## Mutants

The simulation catches both mutants of rule 51. Dropping hot copies for a note that one machine has fails in seed 0, and counting every store as two machines in seed 1.

## Not done

- In fault runs on a loaded computer, marks moved at 5 to 10 a second, and those that had failed waited a minute after a repair. The pause between passes is twenty times a pass's length, which includes its waits for repair, and should not.
- A backup that is cut short between a mark's packs and its file leaves those packs, unless a later run copies the mark. To sweep them needs a lock on the bucket.
- The load driver's stores are folders, and never slow or full. Only the simulation and the MinIO tests have those faults.
- A re-run fetches from the holders of a note even while a hot copy answers, which costs downloads. Lookups could name the hot holder first.
