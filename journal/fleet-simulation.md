# Simulating a fleet whose packets are dear

## The problem

0.3.0 passed its simulation with 1,000 recorders, and [collapsed on 1,000 machines](where-time-goes-0.3.0.md). The simulation named no seeds, had no workers, and charged only a gateway's process.
On a one-core virtual machine a packet costs about 130 µs, whichever process it is for.

## Options

| Option | Verdict |
|---|---|
| Real processes behind `tc` queues | Kept as `bench/collapse/run`. It needs root and ten cores for 300 machines, and could not start 1,000 |
| A cost for each call, at the server | The old model. Callers, handshakes, idle connections and drops cost nothing, and those are what collapsed |
| Every TCP segment, with its windows | Not built. Calls are small, so windows do not matter |
| One bounded queue for each machine, with handshakes, keep-alives and resending | Built. A message is two events |

The census tells roles by the calls that it sees. Moves are counted from where logs are sent, and copies by asking the holders.

## Does it match?

Packets a second at rest, and connections, for 0.3.0's protocol on 50 machines. The simulated workers were a copy of 0.3.0's calls, and 17 of the 50 had died of a fault in that copy.

| | Real | Simulated |
|---|--:|--:|
| Gateway | 398 (318) | 563 (308) |
| Leader | 284 | 281 |
| Seed | 57 (118) | 70 (145) |
| Other | 46 (82) | 57 (99) |

So it errs on the dear side, by up to two fifths. It charges four packets for a call, where a quick machine needs [three](one-budget.md#packets). The simulated connections are the most at any machine.

## The collapse, at 15c345f1

`tickrec-simulate 1 --fleet 1000 --until backlog`, with 0.3.0's servers:

| | All start together | Seeds and gateways 20 s earlier | On real machines, together |
|---|--:|--:|--:|
| The ledger takes changes | Never | Before the rest start, who never all join | Never |
| Packets a second offered to the busiest seed; keeper; gateway, at rest | 3,808; none; 3,107 | 3,609; 4,841; 8,037 | 2,500 passed at a seed, and 4,800 at a gateway, with a ledger |
| Confirmed look-ups | 0 of 300 | | |
| Finding and fetching a mark, median | 5.8 s | | 14.8 s with the play |
| Verified a second | 0 | | |
| Moves from healthy recorders, in 200 rooms | 108 | | |

At a seed, 57% of the packets were FindLedger and 36% workers' Enlist. Workers alone offered 1,860 a second during the start, where a seed passes 2,000.

## After the middle was rebuilt

The same command, just before 1511dc53. Some of the fall is [cheaper connections](one-budget.md#packets), which the model follows.

| | Budget | Seed 1 |
|---|--:|--:|
| The ledger takes changes; all have joined | 10 s; 30 s | 3.4 s; 12 s |
| Packets a second at rest: gateway; leader; keeper | 1,000; 800; 800 | 197; 518; 317 |
| Delegate; seed; other | 800; 120; 120 | 86; 55; 58 |
| Verified a second | 30 | 135 |
| Look-up p99; search p99 | 0.3 s; 1 s | 0.08 s; 0.17 s |

## What it costs, and what it cannot show

A simulated second of 1,000 machines takes 0.6 to 2 s of a busy core. The profile is flat, and mostly cache misses: no function has over 6%.
`GLIBC_TUNABLES=glibc.malloc.hugetlb=1` saves a fifth. It has 200 rooms in place of 4,000, and takes the others' 500 packets a second out of each queue.
It charges no server for its own processor time, so it cannot show a loop that lags. Commands run on a machine with no limit.

## Varying every wait

Most timers are plain constants, so `--timers` now stretches or shortens each sleep and timeout of a process, while its clock stays true. Within a factor of 1.5, 60 seeds passed, and CI uses that.
Within a factor of three, 2 of 40 failed, both on a promise of time and neither on safety: a release took 2.1 s, and a look-up gave up as too slow.
