# New recorders take their part, and large ones are repaired by many

## Growth

A room was placed once. When four recorders with 60 long-lived rooms became eight, the new half took none of the writes in three minutes.

| Option | Judgement |
|---|---|
| Gateways order rooms to move | Not built. Rooms call no gateway, and gateways would have to agree |
| Every room compares loads at its minutely placement | Not built. Spares are ranked by their maps, so the new recorders are not among them |
| **A recorder says in its replies that it is crowded, and only then do its rooms look** | Chosen. A steady fleet makes no call for it |

A crowd is 24 streams and a quarter more than the recorder's links have. A room waits up to 40 s, asks for a placement, pings the first three, and moves one stream
to one that has a quarter fewer streams. That uses the move a minute that it already had for slow disks, and the same code.

With real processes, on a computer at a load of about 60, the new half took 50% of the bytes in the first minute, 52% in the second and 41% in the third. The first two include the bases that moves send.
In the simulation it takes 46% in the third minute, and no room moves from the fifth minute on.

Our first version moved a room in a steady fleet of eight with 90 rooms. A small fleet's placer let a recorder that had the map be busier by a quarter and ten streams, which is past a crowd.
Making rooms as tolerant would have ended the doubling at 33%. So that placer now passes over a recorder with 18 streams and a tenth more than the average.

On 100 machines with 12 streams each, two recorders were destroyed, and two others took enough of their rooms to be crowded. Eight rooms then moved again, which is the 2% that a fleet may.
So in a fleet of over 16 a crowd starts past the 32 streams that any recorder admits. We have not run that on 100 machines.

Under 24 streams nothing moves. A move costs a base, and such a recorder is far from busy. Marks already held stay where they are until a share is 90% full.

## Repair of a large recorder

Rooms of one map go to the same few recorders, so among 60 each shared its marks with a median of 4 others, and only those can send when it is lost.
A map is 15 MB, which matters on a 3 GB disk and not on a large one. So a recorder whose marks take 5 GB places each room as if it had a map of its own.
The threshold is on marks and not on the budget, so a new cluster still starts cheaply.

In the simulation, 400 rooms of two maps on 40 recorders then gave each a median of 12 partners. It cannot be many more, since a room's three recorders are among eight neighbours on the ring.
Three losses at once now hit some mark more often: any three of eight neighbours share one.

We then destroyed one of 13 real recorders, each with 2.1 GB of marks, on a quiet computer with 32 cores and one disk. Each mark had a map of its own. After each run, twelve `dd conv=fsync` wrote as much to that disk.

| Run | Repair, MB/s | `dd`, MB/s | Part |
|---|--:|--:|--:|
| 1 | 741 | 1,409 | 53% |
| 2 | 894 | 1,771 | 50% |
| 3 | 730 | 1,913 | 38% |

All marks had three copies again after 22 s, of which 20 s are the grace. The copying lasts under 3 s, so its start and end weigh heavily: in the middle it ran at 900 to 1,400 MB/s.
Separate disks and links, and recorders of terabytes, have not been measured.

## Repair over separate links

One disk hides what the gateway does. So `bench/recorder/repair.py links` gives each of 13 recorders a link of its own, and destroys one. Repair then had 32% of what twelve links carry.

| Cause | Change |
|---|---|
| One window counted what a recorder sent and what it took. A large copy filled it, so twelve recorders ran six copies | A window for each way. The 32 orders are still for both |
| A recorder's next copy waited for a busy target, and all behind it waited too. A switch that does this is known to carry about 58% | It looks past up to 16 sessions, but never at a less urgent copy |

| At a load of 50 to 150 | MB in each second | Of the links |
|---|---|--:|
| 30 marks of 20 MB, before | 59, 65, 82, 59, 45, 50, 53, 39, 44, 42, 35, 23, 4 | 32% of 150 MB/s |
| The same, with both changes | 119, 115, 84, 72, 42, 46, 47, 36, 18, 12, 10 | 37% |
| 150 marks of 5 MB, with both | 76, 83, 77, 68, 73, 70, 60, 56, 55, 46, 32, 40, 14 | 67% of 90 MB/s |

The changes were not timed apart. What is left is the tail. Sources and targets follow from a session's id, so that gateways agree without a word, and the busiest target took 84 MB where the mean was 62.
With two or three marks for each recorder that decides everything. To choose the idlest would need gateways to share their loads.

A second model wiped recorders with marks of 1 to 100 MB while it killed the gateway, froze a target and drained a recorder. All 28 marks were whole again within 17 s, and re-ran exactly.

A later run of the last row had 69%. On one shared disk, 0.75 GB went at 60% of what twelve plain writers got, but took only half a second. Neither has been run with gigabytes for each recorder.

## Run again for 0.4.0

At a load of over 100, four new recorders beside four old ones took 45% of the writes in the third minute. A person's press was saved after 110 test rooms had filled 90% of the share, of which 27 were refused.
