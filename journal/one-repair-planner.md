# One repair planner, and a scrub that puts marks first

## Repair

Gateways planned repair from their index. Recorders that heard no gateway had rules of their own, which knew nothing of drains, full shares or third zones,
and dropped no spare copy. Since spares stayed, they could not be allowed past 80% of a share, and on fuller recorders a lost copy waited five minutes.

| Option | Result |
|---|---|
| Each recorder runs a gateway's index | Not built. Its memory would grow with the fleet, against rule 19 |
| The ledger's leader plans | Not built. Repair would stop with the quorum, which is when it matters most |
| **Each recorder takes a census of its own holds, and gives that to the same planner** | Chosen. The planner is a template over the two views, so a gateway copies nothing to plan |

Recorders now drop spares too. That alone did not end the wait: while a holder is silent, its stand-in is no spare. Two tests pull opposite ways.
`LeaveRoomForAPressWhileNobodyDropsSpares` needs a press to fit after copies that come to 130% of the shares, and `FullShares.NorDoTheyDelayThat` needs those copies within 80 s.
So for five minutes such a copy counts outside the share, as a binned mark does, and must leave a fifth of a share free for presses. Both tests pass.

It costs one thing. A last copy, with the other holders silent, now waits the 20 s that a new gateway would give it, where it waited 10.

## The scrub

To read held objects first gains nothing by itself: each is still read once a pass. So the scrub returns to them after each stretch of history, which is a quarter
of their size. The pace is unchanged. These times are worked out for a disk that took six hours, and were not measured.

| Marks hold | Rot in a mark is found within | In unmarked history |
|--:|--:|--:|
| 10% | 45 minutes | 27 hours |
| 50% | 3 hours 45 minutes | 15 hours |

No design finds rot within the minute that repair is given: on 500 GB that takes 8 GB/s. Rot and two lost machines are three faults, which three copies cannot survive.

Each way to narrow that further was weighed. None was built, and none ends it.

| Option | What it leaves |
|---|---|
| Check a mark's other copies as soon as one holder is silent | Repair does: it reads and checks a survivor, and makes a third copy. So the loss needs both machines gone within about a minute, and by then no check helps |
| Scrub at the disk's full speed | 250 GB of marks on a hard disk still take 20 minutes, and every F8 would queue behind that |
| Parity on each disk | It mends a bad sector, but not a bad stretch or a lost write of both. A mirror with checksums under the folder does the same today |
| A fourth copy | It survives these three faults, and not four. `copies = 4` does that today |

A model that built none of this read what is left, and agreed.
