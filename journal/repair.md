# Repair that is fast for marks and sparing with history

All figures are from one computer that others kept at a load of 25 to 80 on 32 cores.

## History

A fiftieth of fleet.toml wrote 26% of the naive bytes, against 3.9% without faults. The guess was that repair
copied all the unmarked history of each recorder that was silent for 20 s. To see, we ran a shorter copy: 150 s at
`--scale 0.01`, with budgets of 1 GB and the same three faults. It takes away six of ten recorders, so it
exaggerates. Without the faults it writes 3.9%.

| Policy | Written, of naive | Commit |
|---|---|---|
| Every step goes back to three copies after 20 s | 47.4% | 44589cb |
| A third copy only where there is room; a last copy is doubled after 20 s | 22.4% | ee23b17 |
| **The same, but after five minutes** | **14.8%** | bb0f97f |

The guess was right, but not the whole of it. With the second policy, a count of the messages showed 1.0 GB of
history repair, 0.03 GB for marks, and 2.0 GB from uplinks, which give a replacement recorder a whole base, map and all.
We had expected last copies to be rare. But the history lay on neighbouring recorders, and two neighbours
failed together. Both came back, so all that was copied was wasted.

Disks are meant to be full, so a copy costs its size in other history. Two copies of something that is not promised,
and will be evicted in time, seem enough. A drain still leaves three, and so does rot, which takes only the damaged
objects to mend.

A sweep for history that is short of copies would need no memory of losses. It was not built, because it cannot tell
a loss from an eviction, and would copy the oldest history round the fleet for ever.

## Marks

`bench/recorder/run.py repair` destroys two of five recorders. Each mark has four holds of 43 pieces, and most are shared.

| Marks | Design | Windows whole | All holds whole | Recorders' CPU for a hold | Commit |
|---|---|---|---|---|---|
| 10,000 | Four holds at a time | | 34.5 s | 1.0 ms | 93a916a |
| 10,000 | 64 at a time if they lack little | | 27.8 s | 0.45 ms | not landed |
| 50,000 | 32, and unshared objects go with the first message | | 64.3 s | 0.37 ms | ee23b17 |
| 50,000 | Windows first, with a leaner gateway; three runs | 33.6, 37.4 and 85.0 s | 48.7, 43.6 and 89.7 s | 0.38 to 0.40 ms | 7d4d0b3 and later |
| 50,000 | **The same, and no follow-up takes a window's turn** | **28.2 s** | **38.1 s** | 0.34 ms | ca7f610 |

The times include the 20 s of grace. The slow run met a load of 78, and showed that windows were hardly going first: when
another gateway had copied one, its place in the queue went to the mark's other holds. The last row had a load of 25 to 40.

An earlier try at 64 holds at once gained little, and we blamed the recorders' work
for each hold. But the gateway also allowed only 16 MiB of orders at a time, and counted a session's shared base once for every
hold. That makes one order at a time for a real world. It now counts a session once.

Sharing syncs has a price. A hold made during the repair took 4 ms at p99 with the first design, and 11 to 65 ms with the later ones.
That is within the 100 ms of an acknowledgement, and lasts for half a minute. Holds that lack more than 64 KiB still go four at a time.

## Balancing

The first version decided for each mark alone, from the last inventories. Nineteen marks of a twentieth of a share each
all saw the same empty recorder, and all moved there. It was then the crowded one, and they moved back.

A tally in the gateway is not enough, since three gateways do not see each other's orders. The target can: a copy on its
way is a reservation, which counts in its share. So a move names the most that it may fill, and the target refuses the rest.
Then no move makes a crowded share, and so moving must end. The tally stays, to keep refusals rare and to stop a crowded
recorder from being emptied.

## "Share full" at 70%

On separate machines, two of four nearly full recorders were wiped. For three seconds presses were refused while the shares
stood at 57 to 74%: the other two were full, and the copies owed to the empty ones had not arrived. Four seconds later they stood at 91%.
Moving marks before repairing them would have made room, at the cost of leaving others short. Now such a press stays pending
until the copies have landed, and is then saved or refused.

A recorder that had merely restarted also said that copies might be coming, even with every gateway down. The audit saw a refusal take 10.7 s in such an outage, around the time
when a machine came back. We had no log of it, but the same faults gave 9.3 s in simulated time: three rounds of 3 s. It now takes the one round that recorders which are
down are given to restart. Our first guess, a frozen recorder, cost only 4 to 5 s there.

## The mark that was never traced

The load test once rolled a disk back, restarted the gateways, and destroyed two machines 14 s later. It lost a mark in 2 of
about 14 runs, and only one was traced. Ten runs of that workload on the old code, with seeds 4 to 13, lost none, so the other is
still unexplained.

A test in simulated time shows a way in which it can happen. A new gateway took an old hold with two copies for a new one, and gave
it 20 s to reach its third holder. It now gives 3 s to one that it finds in a listing, once it has heard every recorder.

## Holds that were still being made

Those 3 s were too few in a storm, where presses took 4.4 s: a gateway that restarted then ordered 14 needless copies. To it, a hold whose third copy is yet to come
looks like one whose third copy is gone.

| Option | Result |
|---|---|
| Wait 20 s | Loses the mark of the test above |
| Go by the hold's age alone | The same, since that mark is new too |
| The third recorder reports its reservation | In a storm, it may not have read the request yet |
| The maker says when it is done, or that it is not | More calls, and most of them under overload |
| **Go by its age, unless a recorder has restarted since it was made** | Chosen. Inventories gain two numbers |

A disk is wiped or rolled back only while its recorder is stopped, and damage is reported. So if every recorder has run since before the hold, no copy of it was lost. In simulated time, a hold
whose third copy came 10 s after the gateways restarted drew 4 orders, and now draws none. A restart anywhere in the fleet, or a recorder too old to give its uptime,
brings back the 3 s.

## A copy that was older than what had been evicted

During a drain, the audit saw a recorder evict a session 45 s out of order. The drain had only just brought it there, with some twenty more of that age, and each pushed out
newer history before it went itself. A full recorder was meant to decline such copies, but compared them with its oldest log. That was a live room's, which eviction spares.
It now also remembers how far eviction has come.
