# The gateway's index on disk

## The problem

At bddffc7f a gateway with a million marks needed 3.8 GB, took 310 s to restart and 2.4 s to search. The musts were 500 MB, 5 s and a p99 of 200 ms during writes,
with searches that match exactly what they did.

Putting rows into SQLite was the small part. Three things in the old index touched every mark of a recorder, or every mark: a recorder's coming or going changed its marks' states,
each listing and snapshot stamped them, and repair, verification and enrolment each kept a list of them. With marks on disk at about 20 µs a read, a recorder that fell silent would have stalled a gateway for seconds.

## States: groups of marks that are alike

| Option | Why not |
|---|---|
| A state in each row, updated when a recorder changes | 100,000 writes for each flap, and three million at each start |
| A table of copies, and states by a join | The rule for a state would be written again in SQL, and `status` would scan |
| A short record of each mark in memory | About 60 bytes a mark, and again a second copy of the rule |

These were reasoned about, not built. What was built strips a mark of its ids, text, sizes and times, and counts the marks with the same remainder, their likeness.
A likeness is itself a `Mark`, so the old code assesses it, plans its repair and filters it by holder. An assertion compares each new group's state with that of the mark that made it.
The cold store's notes were added to the likeness afterwards, in about 30 lines.

A copy names the listing that last had it, and that is part of the likeness. So a listing that leaves copies out, or a forgotten recorder, changes one number, and rows lose those copies as they are read.

Groups grow with the sets of recorders that hold marks together. The benchmark draws those by chance, which is the worst case.

## Files: pages that are copied on write

The prototype used SQLite's write-ahead log, with the owner syncing round each checkpoint. That has three faults here.
No write may come between those syncs, and they are coroutines. SQLite has no checksums. And a folder that is copied while in use gives pages that are each sound, and together wrong: a missing row of an index reads as "no such mark".

So SQLite runs with no journal, on a file of pages that are never overwritten, with a map that has each page's hash. One mechanism of 200 lines covers power cuts, rot and mixed copies, and no sync is on a request's path.
The price is a file of up to twice the database's size, which the `sqlite3` program cannot open.

An exception from a damaged page would have crossed every task that reads the index. Instead the database goes quiet, and four places ask whether it has: answers, proposals to the ledger, repair and a drain's "safe to stop".

## Searches: a scan of packed text

The prototype's indexes of words and trigrams had a p99 of 350 ms for parts of words, with totals capped at 1,000. A scan needs no second structure and gives exact totals.
Rows through SQLite cost about 0.7 µs each, so cards are kept in memory in blocks of 256, up to 280 MB. An edit drops its block, and a change of group is patched in place.

## Restarts

A recorder could have kept each inventory until the gateway had saved it. Entries say how things are now, so it is enough to remember which ids it named when. That also lets an old copy of the index resume.

## What went wrong

- A recalled recorder whose disk had been replaced was kept as its marks' last hope. They stayed `unreachable`, where a gateway with no index says `lost`. `tickrec-simulate --index` found that in 11 of 60 seeds.
- Reading cards ahead of searches took a fifth of the first build, since listings kept dropping the blocks. It now waits for them to end.
- Resuming first asked for the last 80 s of holds, and for an hour of them from any recorder with an unenrolled mark. Under writes some always have one. It now asks back to the oldest such mark.
- With 15,000 marks and 32 MB of pages in memory, the first run peaked at 508 MB. With 8,000 and 24 MB, and no reading ahead during listings, it was 454.
- A gateway with no index hears small recorders long before large ones, and would have replaced the copies that it had yet to hear of. Repair now waits for first listings.

## What it costs

[The performance page](../docs/performance.md#a-gateway-with-a-million-marks) has the figures for a million marks. These two pairs ran side by side on a busy machine, once each.

| Processor time, s | Before | After |
|---|--:|--:|
| `tickrec-simulate 7 --fleet 1000 --until backlog` | 193 | 193 |
| `gateway-bench --recorders 1000 --rooms 4000 --delegates 32`: 10 s of inventories and 25 marks a second | 1.56 | 1.44 |
| The same: building the index of 50,000 marks | 10.2 | **22.2** |
| The same: a third of the recorders list again | 3.1 | **7.4** |

A listing now reads and writes each mark. Its profile is flat: a third is SQLite, and a fifth is parsing and freeing inventories.

## Next steps

- **Ten million marks** were not tried, since that needs 20 GB and over an hour. Cards would not fit in memory, and a search would hold the thread for several seconds. Store blocks packed on disk, and let a scan yield.
- **A recorder that restarts lists everything.** Compare digests of its sessions by day, and list only the days that differ.
- **Keepers still have every row in memory**, and a watch of every held mark. `ledger::Rows` could be a `cache::Database` in an unnamed file, which the log refills at each start.
  Its reads would throw, and a failure would make `Storage::is_whole()` false, so the keeper fetches a snapshot. The file must count in the budget, and give way to the log. A keeper would start several times more slowly.
- **Holders still announce every id** every ten minutes, and remember each. Only registrars are bounded. Sessions that are paged out could be left to the gateways.
- History repair keeps a job for each session of a lost recorder, and the list of diverged builds an entry for each diverged mark.
- **A restart costs more with many groups.** With 200,000 marks on 999 recorders, placed by chance, nearly every session is a group. Three restarts took 5.3, 5.6 and 5.2 s, which misses the must.
  Recorders in such a fleet wait up to 5 s between calls to a gateway that was down. Assessing groups only once they have resumed cut the processor time from 4.6 s to 2.6. A million on so many were not tried.

## A copy after the gateway's own outage

With all of this in, `Overload.AGatewayThatWasCutOffCopiesNothing` ordered one copy, 9.5 s after a cut of 6 s. Thirteen recorders had fallen silent only once the rest were back, and twelve of them had just been heard again.
The gateway doubted its view only while the number that were up rose above its peak. It now also does so while any is heard but not yet up, for at most 40 s. Which change had brought this on was not bisected.

## The request that meets the damage

At first it got "try again", while those after it waited for the new index. The simulation allows no such answer at the end of a run, and one seed's damaged page lay unread until then.
So a read is now made once more, after the rebuild. `DamageOnlyDelaysTheRightAnswer` used to allow an error, and no longer does.
Another model found that test stricter, and damaged a running gateway's index 18 times. The commands were right at once. The HTTP API does not take that way, and still gave four of six requests a 503.
