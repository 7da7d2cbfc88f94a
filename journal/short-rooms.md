# Short rooms under overload, and a crowd's first seconds

## The problem

Rooms of 40 MB that live 5 s collapsed at 25 a second: 4 of 42 presses were saved. [Recipes](recipes.md) had made such a room cheap, but only while all went well. Each of these loops turned slowness into work, against rule 39:

| When | The room then | Now |
|---|---|---|
| Its streams did not flow in 1 s | Packed its base, which takes about 130 ms | Only a recorder that fails or falls behind counts, for the first 10 s |
| It had been over for 2 s | Packed, and wrote that to the disk | It waits for its trial, if its recorders have the log |
| Its trial took 8 s | Packed, and sent three copies | A trial that could not begin in 1 s was put off, until [that proved unsafe](#no-trial-is-put-off) |
| It ended while its keys waited for idle time | Sent three copies. That was every room of a first batch | It stops packing, and has its recipe tried |
| A press had waited 1 s | Copied its spool to the disk and synced it, at the press's priority. On 100 real machines, eleven of the first twelve slow presses did | 5 s, unless a recorder is in trouble |

A base that was put off also woke its uplink 140 times a second, and now does not.

To let trials wait in line for as long as it takes was the first idea. But workers get only spare time, and each waiting uplink keeps a world in memory, so a full machine would have piled up thousands.
The price of putting one off is this: under overload, an unmarked short session is lost if its game makes another world, though the same build did not for another session. It is never listed as kept.

Writing the test found a loss. An uplink that was told to stop while its base was put off copied its spool without one, and removed the rescue files, which had the first world. It now packs first.

## What it gains

The changes were not timed apart. These are single runs on twelve cores that other work shared.

| Rooms a second | Load of the computer | Outcome |
|--:|--:|---|
| 25, before | 30 | 4 of 42 presses were saved, on ten cores |
| 25 | 80 | All 83 presses in running rooms were saved: in 0.43 s at the median and 1.5 at worst, and in 3.8 in the first 10 s |
| 40 | 90 to 130 | No backlog of uplinks grew, and no logged press took over 7.3 s. But the driver fell behind, so fewer rooms started, and twice it ran out of descriptors before it gave a report |

**So the must of 40 a second is not shown.** At 10 a second, and before these changes, a room took 400 ms of processor time, with the first batch and a press and its re-runs for every fifth.
Twelve cores allow 300. The room's own process was 135 of it, where an unrecorded one takes 95 to 120. Trials and re-runs were 60, the rescue files 30, and uplinks, recorders and workers 150.

## A crowd's first seconds

On 500 real one-core machines, 21 of the 47 presses of the first 10 s took over 0.5 s, and the worst 2.9 s. Nineteen of those came in their room's first 3 s. Every core is then opening four rooms, and those have a higher priority than any press.
Packing, which takes 0.15 s of processor time, took up to 2 s. Holding took up to 1.9 s, and no press asked a fourth recorder: a hedge waited 1.8 s, and for four times the others' time.

- A holder's other rooms now go on pausing while its worker gets ready for a press. That pause had lapsed after 0.2 s.
- If the holders are making the base, a fourth is asked once the last has taken half as long again as the others. That costs the room nothing.

Neither could be timed on one busy computer, where no core is a machine's own. Their worth is only likely.
Three workloads, cut down to 32 or 48 rooms, showed no difference there, at a load of 180 to 300. Cells are the median and the worst acknowledgement of one run, in seconds.

| | Before | After |
|---|--:|--:|
| A new build in every room | 0.29, 1.1 | 0.18, 1.5 |
| The first 10 s of that run | 0.42, 1.1 | 0.44, 1.0 |
| The first 10 s of rooms that drift | 0.01, 0.8 | 0.01, 0.8 |
| Rooms that load for 10 s, from then on | 0.01, 0.9 | 0.02, 0.9 |

Of the 17 presses that came during those 10 s of loading, 9 had no answer in time before, and 12 after.

## A holder that is lost

On those machines, the six slow presses that had to replace a holder took 0.5 to 2.2 s, and five of them came in a burst. The replacement needs the base, which costs its core about 0.2 s whether it makes or receives it, and that core has under half to spare.
Only a spare that has the base beforehand would be much quicker. That is a third more bytes for every room, and was not built.

## No trial is put off

Putting a trial off lost an unmarked short session under default settings, if its game made another world than the same build had for another session. So it is gone.

| Option | Outcome |
|---|---|
| Send the base after a second in line | That is the loop of the first table |
| Leave the session to the machine's sender, by its rescue files | It frees the memory. But the sender packs and sends, which costs four times a trial, and the room would close as unsaved |
| **Wait in line while the recorder answers, and give trials a recorder's priority** | Chosen. A waiting uplink keeps its world, so the line must move as fast as bases would. It has at most 256 rooms, and the next one sends its base |

**Overload still collapses.** 27 rooms a second on eight cores, which other work shared at a load of up to 160, saved none of 45 presses. Recorders answered after their 4 s, so rooms packed and went to the disk, which took 16 GB.
The build that put trials off was not run beside it, so it is not known how much of that is the waiting. At 10 a second on all cores, at a load of 35, every press was saved, and a room took 440 ms:
178 in its own process, 113 in its uplink, 58 for its trial, 43 at recorders and gateways, and 51 in the driver and bots. Twelve cores allow 300 at 40 a second. The driver had 2,650 descriptors open beside about 230 rooms.

## Late is not lost

A profile of 100 rooms on six shared cores repeated the collapse: none of 27 presses was answered in time, and a room cost 670 ms. 544 of 713 rooms went to the disk, the first after 8 s, long before most calls timed out.
From there a sender gives each recorder a whole base. So the wrong guess was that timeouts start it. Four loops were cut, and were not timed apart.

| When | The room then | Now |
|---|---|---|
| Its base was packed in case of a press, as in all of a first batch | Went to the disk 2 s after its end, though its trial was in line | It waits as one does that has not packed |
| A stream was late, or had not caught up 2 s after the end | Packed, and went to the disk | Only a recorder that the room leaves counts, or 30 s |
| A recorder had not taken the recipe in 3 s | Sent it the base | 30 s |
| A recorder used over a tenth of a core | Had a third of a room's weight, among hundreds of them | It is raised for 5 s once it is a second behind |

The price: the last steps of an unmarked short room, whose recorders answer pings but take nothing, are for up to 30 s only in the rescue files. Those survive a kill, but not a power cut.

With 45 rooms on three cores, old and new side by side at a load of 180 to 250, 34 and 7 of about 330 rooms went to the disk, and an uplink took 53 and 43 ms.
That load starved the driver too, so most presses met no room. The uplinks' logs show 8 and 7 slow marks, all saved and verified.

## Where a room's time goes

By `perf`, in ms for each room, at 9 a second and a load of 70 to 90. The same build took 277 in all on three cores that it filled, so a figure can be compared only within one run.

| Part | ms | Of which |
|---|--:|---|
| The room | 155 | 40 to copy step 0 into shared memory, and about 15 to free that. 27 for the kernel to find the world's own memory |
| The rescue file of step 0 | 45 | 21 to write, and 9 to remove |
| The rest of the uplink | 52 | |
| Trials, and the players of re-runs | 67 | |
| Recorders and gateways | 38 | |
| Two presses a second, each re-run twice: the commands | 72 | It does not grow with the rooms |
| The driver, its bots and its commands | 38 | |

Most is the kernel finding and freeing 4 KiB pages. A small program timed the ways to fill 40 MB and free it, in ms.

| Way | Shared memory | A file on ext4 |
|---|--:|--:|
| As it was: page faults; two unaligned writes for each chunk | 51 to 61 | 28 |
| `MADV_POPULATE_WRITE` first | 44 to 57 | |
| `pwrite`, and then `MADV_POPULATE_READ` | 41 to 50 | |
| `pwrite` alone | 34 to 37 | |
| **Aligned writes of 512 KiB** | | **16 to 20** |
| The same after `fallocate` | | 11 to 13 |

Aligned writes were taken. Side by side they cut the rescue thread from 36 to 31 ms, and the uplink's other thread, which removes the file, from 48 to 44.
`fallocate` would have the device allocate and discard 1.6 GB a second. `pwrite` alone leaves the copy's pages unmapped, so a step that helps with a checkpoint would take page faults, against rule 49.
The next step is to map them in `PageCopy::prepare`, which would save about 20 ms.

## On four cores

Twelve quiet cores were not to be had. These are single runs of 8310fac9, with rooms of 40 MB for 40 s, six recorders, nine workers and two presses in three seconds. The driver shares the cores, and other work loaded the rest of the computer to over 100.
Rates are those asked for. No earlier build was run beside them.

| Rooms a second | Cores | Presses of 27 that were answered in time | Rooms that went to the disk | ms a room | The 40 s took |
|--:|---|---|--:|--:|--:|
| 10 | Four that were idle | All: in 1.2 s at the median, and 2.9 at worst. Re-runs took 7.3 s, and up to 17 | 24 of 431 | 244 | 42 s |
| 13.4 | Four that were idle | None | 395 of 536 | 469 | 79 s |
| 10 | Four that other work used too | 1. The rest met no running room, though uplinks logged 16 slow marks | 150 of 515 | 356 | 70 s |
| 13.4 | The same | None | 394 of 535 | 524 | 87 s |
| 14 | Three of those | None | 160 of 523 | 417 | 90 s |

**So the must is missed, and overload still collapses.** In proportion, twelve cores would hold 30 a second and fail at 40, though 244 ms would allow 49.

What stands in the way: the second run logged 142 moves from a recorder that stayed behind. Each still makes its room pack, and a room that has packed for that reason goes to the disk.
The driver starts rooms on time whatever the backlog, and falls seconds behind itself, so these runs do not show what a tester in a running room would see.
The next steps are to let a room that is only a recipe change recorders without packing, and to find why an uplink's `faccessat` and `getdents` grow from 2 ms to 15 under overload.
