# Reports go through delegates

## The problem

On 1,000 one-core machines, 0.3.0's three gateways had no idle time, at 4,800 packets a second and 6,800 connections each. `status` timed out, and lists lacked marks that were nine minutes old.
Each gateway heard every recorder and every worker directly, called each in turn to check its address, and paid for the keep-alives of all those connections. A packet costs such a machine 130 µs, so the count of calls mattered more than their work.

## Choosing a delegate

A recorder knows about 45 others: the next 24 on the ring, the last 8, and some landmarks.

| Option | Why not, or why |
|---|---|
| Gateways appoint them | Every recorder must call a gateway first, and again whenever its delegate dies |
| The lowest hash among the 33 nearest | It needs no call. But there are 2N/34 of them, about 600 at 10,000 recorders, where √N is 100 |
| **The last recorder of a stretch, found by routing to the stretch's end** | One call in a minute or two. Silent recorders and those of 0.3.0 are routed round, so the one that answers can do the job |

The number of stretches is a power of two. Recorders estimate the fleet's size only to within a fifth, and those that disagree still share most of their boundaries.
The answer names the seven recorders before the delegate too, so a failure needs no new look-up. Only the first two options were reasoned about, and not built.

## Passing reports on

One call for each gateway would cost a delegate three times the packets, so a recorder's inventories travel together. That raised the question of one slow gateway among three.

- To wait for all would let a paused gateway silence everybody at the others.
- To give up and send again would double a slow gateway's work, and a recorder might never see a reply.
- So the delegate answers "pending", and keeps the parcel in memory under its id. A repeat joins it.

My first version still let a call that had only pending parcels wait 2.5 s. The next call waited behind it, the healthy gateway missed its reports, and recorders went to it directly: 652 calls a minute in a test that expects none.
A second mistake was to doubt only a recorder whose *last* report had come through a delegate. One that had been asked to report directly, and then went back to a delegate that was still cut off, was called silent without being asked.

## What it gained

In the simulation at 1,000 machines, one run each. Packets a second at a gateway, without rooms' data:

| | Start, 40 s | At rest | Verifying | 20 crash | 2 destroyed, 50 cut off |
|---|--:|--:|--:|--:|--:|
| Delegates | 1,283 | 480 | | | |
| And a new recorder waits up to 5 s to learn the fleet's size | 644 | 290 | 417 | 698 | 768 |

Without that wait, every recorder made one direct report before it knew that the fleet was large. Those first contacts were 60% of a gateway's packets at the start, and their keep-alives 38% at rest.
A delegate had 98 packets a second at rest, of which 38 were reports, and the busiest 127. Once idle connections were quiet, the busiest delegate had 83 and the busiest gateway 212.

`gateway-bench --recorders 1000 --rooms 4000 --ended-sessions 10000`, with 50,000 marks and 25 new ones a second, on a busy machine, one run each:

| Processor time | Directly | `--delegates 32` |
|---|--:|--:|
| Reports, and the benchmark's look-ups | 16.3% | 14.6% |
| Rebuilding the index | 4.7 s | 4.1 s |

So on loopback, where packets are cheap, delegates gain little. On 100 real machines with 8 delegates, a gateway's process took 3 to 5% of its core, and it called only the nine recorders silent that a fault had struck.

`tickrec-simulate --delegates` sends a small studio's reports through delegates under every fault, and passed seeds 0 to 59.

## Outages

With a third of 100 recorders down for 25 s, 0.3.0 gave them up at 20 s and copied all that they had. It also copied at once every mark that was down to one copy, which is 22% of them.

A grace of 40 s for all would leave 20 s to copy a destroyed recorder's marks, and three copies are promised within a minute. So the grace is longer only where the silence is too wide to be a destruction, and for unmarked history, which is most of the bytes.
Last copies are still made in an outage, within an allowance. In the test with 48 recorders and 960 marks, a third down for 30 s leaves 320 with one copy. Counting a small hold as 0.5 MB allowed 495 orders, and 2 MB allows under 192.

Two machines that are destroyed in an outage lost 20 s of their minute to it. A gateway calls every recorder that it misses anyway, and a machine whose process is down refuses at once. So where only two give no sign at all, they are repaired after the usual grace.
Two among 50 that are cut off cannot be told from the rest. At 1,000 machines their repair starts after 41.5 s, and a shorter grace would not cover half a minute and one report.

Reading the code showed a second storm. While any mark was short, each recorder watched the next, and one that saw silence raised an alarm through all. Every recorder then counted its holds every 10 s.
In a large fleet some mark is nearly always short. A gateway that has run for a minute and can give orders now keeps that to itself.

## Address checks

They cost each gateway 7 new connections a second, for ever. Recorders already call the next on the ring, so they report when that fails.
A model tester found that a recorder which is cut off from the others then accused all its links. One that is accused and accuses several is now named in their place.
A firewall that shuts out only the gateways is no longer named in `status`. It shows as failed repairs.
