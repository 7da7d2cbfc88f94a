# Why acknowledgements became slower

## The problem

On 100 one-core machines, the p99 of ordinary presses rose from 0.73 s at ff0cc037 to 1.58 in [`playtest-30s.toml`](presses-on-100-machines.md). That run's logs were not kept.

## Which presses are slow

`fleet.toml` at d64fa481 had a median of 27 ms and a p99 of 637, on 100 machines. Its uplinks logged nine presses of over 0.5 s. Seven were in their room's first 15 s, and two were later and had to ask more recorders.
The two slowest ordinary ones, of 1.13 and 0.63 s, were among the seven. They spent all of it holding, and none packing.

So that p99 is set by first bases that are still unsent after 10 s. In the playtest, about 2% of light rooms' presses come in a room's first 15 s, by arithmetic, so the same is likely there.
The driver now reports `new_room_ack_ms` beside `older_room_ack_ms`.

## What a start costs

Six reference rooms started a second apart, each on a new map, and were pressed at step 5. Cells are means for one room, in two runs. Both builds ran at once, on a computer with a load of about 150.

| | ff0cc037 | 27d87bcc |
|---|--:|--:|
| The uplink's processor time, ms | 325, 337 | 405, 408 |
| Of that, [the rescue files](rescue-files.md) | | 62, 63 |
| Of that, the mirror | 11, 23 | 41, 37 |
| The three recorders' | 275, 275 | 297, 269 |
| MB of files that the uplink dirties | 0 | 61 |
| MB that the three recorders dirty | 62 | 62 |
| Acknowledgement, ms | 636, 534 | 703, 606 |

A start costs its uplink 23% more, and a fleet twice the page cache. On the fleet's virtual machines [fresh memory](young-rooms.md) is several times as dear as here.
That is the only large change that we found on a first press's path. It explains a tenth more here. We have not shown that it explains twice as much there, where workers also share each core.

## Not done

| Option | Why not |
|---|---|
| Leave the first world out of the rescue files | It would save two thirds of those bytes, but a room that is killed with its uplink in its first seconds would lose its presses |
| Serve small calls before bulk, pause repair for presses, and ask a spare early | They were built, and were in the first try on 100 machines, whose p99 was 1.48 s. None shortens a press that must itself send a base. We had no quiet machine on which to time each alone, so they stayed out |
