# Replacing recorders, and sharing a narrow link

## The problem

A press that meets a failed recorder should be answered in 300 ms, so the uplink cannot wait to learn
what is wrong. But a replacement needs a base of up to 20 MB. A false alarm is expensive, and it is
likeliest just when the link or the machines have least to spare.

## What tells the cases apart

| Sign | Taken to mean | Response |
|---|---|---|
| No reply in 75 ms, but a ping is answered | It is syncing | Wait |
| No reply to the ping either, and another recorder has been heard | It is frozen or cut off | Bring in another |
| Nobody has been heard | The room's own link | Wait until 450 ms |
| Another is done, this one is not at 450 ms | It is slow | Bring in another |
| The same, but the last uploads to two recorders were both slow | The room's own link | Wait |

A replaced recorder is never dropped: whichever three finish first count. Streams work the same way,
and the oldest that are keeping up stay, so a room that was cut off returns to those that have its
base.

## What failed

The first version (commit 0115958) had only the first, second and fourth rows, without "another has
been heard", and sent uploads side by side. It put marks on a connection of their own, sent
screenshots in small batches, and paused those while the log had anything to send. The guess was that
this would keep the link clear.

It did not. The queue that matters is the link's, which all connections share, and the uploads that
filled it were the marks' own: shortcuts, and the screenshots that each mark copies to its other two
holders. Pings waited in that queue too, which makes a healthy recorder look frozen, and each
replacement adds a base to the queue.

One room, 25 MB/s of screenshots, a press a second, the link capped at 20 Mbit/s for 45 s:

| | Answer, median | Worst | Streams that timed out |
|---|---|---|---|
| Uploads side by side | 2,890 ms | 6,060 ms | 6 |
| Uploads in turns (22fc7e1) | 60 ms | 393 ms | 0 |

Now one upload runs at a time, sized to take 50 ms, and the most urgent goes next (`protocol::Pacer`).
Shortcuts had been streamed with the log, and held it up; they now travel with their own hold.

A second failure showed when a recorder crashed during the slow spell
(`bench/workloads/screenshots.toml`). Its replacement was slow, being behind the same narrow link, so
another was brought in, and another, and the press was not answered in 10 s. With the last row of the
table, and with the failed recorder asked again each second, it took 5.6 s: the crashed one was back
after 5.

That is still the weak case. A 16 MB base needs 6.4 s on that link. The cure would be for the new
recorder to fetch it from the other two, which needs a way for a room to tell a recorder whom to
call.

## Smaller mistakes, found by tests

- Twenty holds to one new recorder sent some objects twice. Each had checked that nobody was sending
  an object, but on a list of missing ones that was older than its arrival.
- Past the log's buffer, reports were shed with the log, so the gap that they counted was counted
  short. Reports are now never shed; while many wait, the next one grows.
- A new room acknowledged a mark in one zone, because it had heard of no other. One named zone now
  implies a second until a gateway says otherwise, and a machine remembers the zones for an hour.

## The replacement fetches its base

That cure was built (892be65). A room cannot be allowed to name an address, because the recorder would connect
there with a server's token. So the room only sets a flag, `borrow`, and the recorder asks a gateway who else has the
session. The room keeps sending all the while, in a random order, and sees the list of missing objects shrink. It
needs no new failure handling: with no gateway or no lender, it is as slow as before. The flag is set only on a link
that has just measured slow, since on a fast one the two would send much twice.

| `screenshots.toml`, one run each | Answer at a fault, median | Worst |
|---|--:|--:|
| The room sends the base | 168 ms | 5,580 ms |
| The recorder borrows it too | 114 ms | 335 ms |

Two later runs, at a load average of about 90, had a worst of 768 and 397 ms.

## False alarms feed themselves

`bursts.toml` has 500 presses in a second over 128 rooms on one computer. At a load average of 40 to 70, some
runs answered all in 1.1 s, but others took 3 to 5 s, and the worst wrote 9.4 GB where 5 was due. Pings had
run past 75 ms, each false alarm sent a base to another recorder, and that raised more: one press asked nine.

Our first guess was that the marks' shortcuts, 750 MB of them, held up the answers' syncs. A recorder now writes
four at a time (046c491). The next two runs took 1.1 and 5.2 s, so that was not the cure.

The limits are now relative (31a76b8, `protocol::Lateness`). A recorder is silent or slow only if it is also four
times later than the hold's other recorders, though silence is never borne past 600 ms. Forty rooms and 200 presses
in a second, in alternate runs on a shared machine, from the first press to the last answer:

| | Fixed limits | Relative limits |
|---|--:|--:|
| Six cores | 2.5, 1.1, 1.1 s | 1.1, 1.1, 1.1 s |
| Four cores, which the burst saturates | 4.0, 5.1, 4.7 s | 4.1, 3.4, 3.6 s |

Three later runs of `bursts.toml` itself took 1.5, 1.3 and 1.1 s. `failover.toml`'s
worst answer at a fault was 239 ms before and 272 ms after.
