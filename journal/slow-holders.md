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
