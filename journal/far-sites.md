# Sites that are far apart

## The problem

With two zones 80 ms apart, repair ran at 4 to 5 MB/s on a link that carries 280, and a young room's press took 13 to 23 s.
The pacer subtracted the nearest peer's round trip from every call, so distance looked like a narrow link, and turns shrank to 138 kB. Each delivery also waited for one reply before its next message.

## What was built

| Change | Why |
|---|---|
| A round trip for each peer. Only the kernel's timing can make one far | A busy near recorder answers as late as a far one, and must not be sent eight new connections |
| A window for each far peer, in up to eight messages on eight connections | One connection carries 31 MB/s there, and starts slowly |
| Far recorders of one zone are each sent a part, and copy the rest from each other | It halves what crosses, for one more round trip |
| The gateway's window of repairs for a recorder grows while orders stay at 60% of their best rate | 16 MiB was one mark at a time |
| A press settles for two zones where zones are far apart | See below |

The window is the rate of delivery times an allowed delay. That was a round trip and 50 ms at first. But a message that always takes longer, whatever its size, then shrinks the window to nothing, so it is now two round trips and 50 ms.
A saturated link's queue is then 130 ms in place of 50.

## What it gains

Each figure is one run on a shared computer, with a thread that delays packets.

| | bddffc7f | With windows for peers, load 50 | And for repairs, load 110 to 300 |
|---|--:|--:|--:|
| A young room's press, 20 MB of its own, s | 13 to 23 | 1.2 to 2.0 | 1.2 to 2.1 |
| Repair, from the far zone's start, MB/s | 4 to 5 | 29, and 45 at best | 21 |

**Repair then missed half of the link by far.** In the simulation, whose link carries 125 MB/s and has no TCP, it gets over half. We suspect the window's collapse under the machine's load, and the longer allowed delay came after these runs.
[A later run](#repair-on-the-link-at-a-load-of-30) has that. What the gateway's window gains by itself was not timed. The first 5 s of a run go to the restart, and to the gateway's wait for a new recorder.

## Losing one of three sites

`three-sites.toml --scale 0.34` has 26 rooms and nine recorders. Its first run was of little use, since the driver started bots outside their rooms' zones, and 38 presses never reached a room.
But it showed that presses still took a second 45 s after the loss, and after the site's return too. Each asked two recorders of the third zone in turn before it settled for two zones.

A press now takes its room's own recorders, and a spare from a zone that has not failed it. Zones that are near, such as racks, keep the old rule, since a spare there is cheap.
The cost is that a room which has left a site stays in two, and repair copies each of its marks to the third.

In the second run, at a load of 110, every gate held: all 91 presses were saved and re-ran, and repair ended 43 s after the loss. From 18 s after it on, no press took half a second to save.
In the first 10 s, established rooms took up to 1.8 s. Rooms that had just started took up to 5.5 s, since they were placed in the lost site, and a first base waits long for a silent recorder.

## Repair on the link, at a load of 30

The far zone's three disks were emptied, with 45 marks of 20 MB to copy. Nine plain connections carried 260 MB/s. Cells are MB in each second, from the first in which any crossed.

| | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| As it is | 3 | 24 | 44 | 73 | 79 | 141 | 154 | 134 | 198 | 79 |
| With a wide first window for each pair, and the gateway's growing twice as fast | 10 | 45 | 22 | 81 | 100 | 207 | 201 | 205 | 53 | 19 |

So the longer allowed delay did mend the collapse. Repair has over half of the link from its sixth second on, and 38% over this whole gigabyte.
A pair of recorders needs 1.5 s for its first mark, while it opens eight connections, and 0.5 s for later ones. The second row's changes did not shorten that start, and were not kept.

## The first copy between two recorders

That slow first mark also misleads the gateway. It takes three times as long as later ones, which by its rule is a queue, and so a new pair can shrink the window.
First copies are now compared only with other first copies. A copy also no longer [waits behind one for a busy target](growth.md#repair-over-separate-links).
To have the sender report its path's window was the other option. It needs a new field, and would know nothing until the first copy had ended either.

| `bench/recorder/repair.py far`, at a load of 120 to 150 | MB in each second | Of the link |
|---|---|--:|
| Before, 0.8 GB | 37, 81, 60, 150, 141, 105, 68, 75, 83 | 33% |
| After, 0.6 GB | 58, 66, 150, 63, 144, 119 | 38% |
| After, 0.7 GB | 54, 124, 116, 215, 183, 9 | 49% |
| After, 0.75 GB | 44, 47, 113, 127, 126, 230, 74 | 41% |
| The same, at a load of 6 to 12 | 43, 106, 123, 119, 103, 166, 99, 2 | 38% |

**Half is still missed,** and the gain is little more than the runs differ by. The quiet run stays near 120 MB/s for four seconds, so neither the computer's load nor the start alone explains it. We did not trace its orders.
Our guess is that a recorder's window stops at two marks: copies of one pair share that pair's eight connections, so a third falls under 60% of the best rate, although other pairs are idle.
The next step is to log each order's pair and rate, and then to keep a far window for each pair. No repair of more than a gigabyte has been timed across this link.
