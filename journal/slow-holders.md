# Why a holder is slow, and what replacing one costs

## The problem

On real machines ordinary acknowledgements missed 300 ms at p99, those at a fault missed 1 s, and the gate Recovers often failed on them. We had suspected repair, verification and cold spares.
One run of `fleet.toml` on 300 machines logged every call of a hold, with its process's wait for a core. Its p99 was 663 ms for ordinary presses, and 1,520 at a fault.

## Ordinary presses

**Faults and repair were not the cause.** Most slow presses, before the faults as after, had one of about eight holders. The one that was read in full had 23% of its time taken by its host at the median, and its rooms filled the rest.
So a p99 of a few hundred presses follows which rooms happen to be pressed.

| Seen | Cause | Change |
|---|---|---|
| Such a recorder left requests unread for 150 to 240 ms, and a sync took it 280 to 650 | At niceness 5 its share of that core is about what it needs, so each of a press's four turns waits long | It has the steps' priority for a tenth of a core and for a press, and asks for short turns |
| No fourth was asked for 800 ms | The detector added twice the late recorder's lag, and doubled that since it was busy | Only the room's own lag counts for that hedge |
| Or none at all | Uploads that waited for cores made the link seem narrow | Lags are taken off that measure |
| Up to 250 ms more after the third copy | All holders were asked again for a release, the slow one too | The last has only just answered, and is left out |

A probe had five sessions that step on one core, and a sixth that needs four turns of 0.3 ms. Cells are its median and 90%, in ms.

| Its niceness and turn | Steps take 75% | Steps want 120% |
|---|--:|--:|
| 5, usual | 9.5, 20 | 23, 27 |
| 5, 0.3 ms | 7.2, 10 | 20, 22 |
| 0, usual | 6.1, 11 | 9.9, 16 |
| **0, 0.3 ms** | 4.0, 7.0 | 8.0, 9.1 |

No step was late at 75%. Niceness 0 for all of a recorder's work [made ten times as many late](giving-way.md), hence the allowance.
To leave such a recorder would be the other way. About 6% of rooms have one, where 2% may move, and it would not help look-ups or placement.

## At a fault

A replacement took 700 to 850 ms in the usual case, and up to 2 s.

| Part | ms | Change |
|---|--:|---|
| Waiting for the lost holder | 230 to 300 | The wait had been priced for the whole base, and spares have the map. It is now 150 |
| A handshake for the bulk connection | 30 to 490 | The spare's two connections are kept warm in turn |
| Making the room's own 5 MB of step 0 | 260 to 530, and up to 1,840 in the burst | They are sent. That took 25 ms for each MB in the same run |
| The log and deltas, beside that | In up to 15 messages, which shrank to 90 kB | An awaited upload's messages do not shrink for lags |

## When the room's own core is full

`limits.toml` then ran on 100 machines with those changes. The spike was saved in 0.2 s at the median and 4.5 s at p99, but one press had no answer in 10 s.
Most of the slowest now had three quick holders. Their own machines were full for minutes, with a heavy room that is pressed often.

| Seen | Change |
|---|---|
| That press's uplink got under 1% of the core for 30 s, and stood still for up to 13 s. It raises its priority only once it has heard of a press | An uplink that lags by 150 ms has that priority for 4% of the core. One that does not lag stays as it was. So does a young one, since hundreds of short rooms would all be raised together |
| A raised uplink's loop got 3.6%. We take it that its own threads, which were packing earlier presses' checkpoints, had the rest | While its loop lags, those and their uploads pause for a press that has no answer |
| On the fullest machine, 10 of 17 sets of large split points were given up after 10 s, on top of up to 10 s of packing | Once points have taken 5 s, the room sends none for three times as long |
| At the new build, 211 of 400 ended rooms copied their spool to the disk and synced it, beside the new rooms | They wait for up to 8 s, in place of 2, while their recorders keep up and have all but the last 3 s |

The third is what became of the idea that a full fleet should stop sending shortcuts. Counted, a shortcut is cheaper than the steps that it saves: 0.1 s against 1 in the reference room, and 1.1 against 1.8 in a heavy one.
So only points stop. A signal from the workers' queues would come after a spike's points have been announced, and would leave a small cluster's marks without points whenever a proof runs.
None of the four was timed on real machines before it was kept.

## On 100 machines afterwards

One run of `fleet.toml` at 7bb882db, with others' changes too. Its hosts were calmer than the 300's, so the gain is not known by itself.

| Acknowledgement, p99, ms | The must | 300 machines, before | 100, after |
|---|--:|--:|--:|
| Ordinary | 300 | **663** | 211 |
| At a fault: median; worst | 1,000 | 409; **1,520** | 78; **1,380**, of six |
| In the burst | 1,000 | 978 | 466 |
| In the first 10 s | 2,000 | **3,080** | 1,020 |

The one slow press at a fault showed a fault of our own making. Its replacement was judged late after 150 ms too, and so was the next, until the room was sending to four at once.
A replacement now has three times as long. That was not timed. The first was on a slow machine and the others lacked the room's map, so the next step is to keep a second spare that has it.

## Later presses are slower

**The question.** On 500 machines at 2361c78f, the 90% of saving rose from about 80 ms to 150 after the 170th second, in rooms that were pressed seldom as in busy ones, and stayed there. So Recovers did not fail by chance alone.
Is that the faults' doing, or the run's age, and what do the holders wait for? It needs real disks and 4 GB of memory, so 100 machines run `fleet.toml` without its faults, with three times the presses, and time every sync.

It is not the run's age. In each half minute from the 30th second on, a holder's answer took 7 to 10 ms at the median and 15 to 25 at 90%, but for one with 60. No machine lacked memory.
Of the 46 slow presses that were read, 18 were of one busy room, and most had one of five holders. So either the faults leave rooms with worse holders, or the hosts changed in mid-run. This run cannot say which.
Moving a room whose presses keep waiting for one holder was weighed and not built. By the earlier run's own times it would have taken the p99 after the faults from 276 ms to about 240, where the gate allows 194.
