# One budget and one detector

## The problem

On 1,000 one-core machines, bddffc7f never founded its ledger, and 23% of presses got no re-run. Five parts each judged slowness in their own way: holds, streams, look-ups,
fetches and the scheduler. None knew that its own process was late, so a machine that waited for its core blamed its peers. The only retry budget belonged to an object that
was mostly made for one call, so each call had a fresh one.

## The design

[The manual](../docs/internals/peers.md) has the rules. Both parts hang on `os::Host`, so that a simulated process has its own.

| Question | Chosen | Weighed and not built |
|---|---|---|
| Where calls are seen | `protocol::exchange`, above the network | Inside the TCP code, which the simulation does not run |
| How a reply carries lag and load | Nine bytes, as a protobuf field that 0.3.0 skips | A frame of its own, which costs a packet unless it is corked |
| How "busy" travels | The words "too busy" in an ordinary `kUnavailable` | A new cause. 0.3.0 would take it for a final answer, and 0.3.0's own refusals already have those words |
| How a machine doubts itself | Its loop's lag, and whether anyone else answers | Two others probe the peer, as in SWIM. That is up to two new connections for each doubt, just when the fleet is slow |
| Who waits for the budget | Background work alone | Everybody. A press would then wait behind upkeep |
| What halves the pace | A timeout of a peer that was not silent already | Every timeout. One dead gateway would hold all background work at its slowest for good |

With 1,000 calls at once to three peers that each take 2 s, a process now adds 40 to 45 hedges (`restraint_test.cpp`). With a budget for each call it could add 2,000.
Twenty callers that wait a minute for one peer send it under 60 pings between them. A hold sent one every 75 ms by itself.

## Packets

One caller and one server over TLS, alone in a network namespace, by the interface's counter:

| | bddffc7f | Now | By |
|---|--:|--:|---|
| A first call, with its handshakes | 10 | 7 | Acknowledgements wait for the bytes that follow at once |
| A later call | 3 | 3 | The last is the reply's acknowledgement, which has nothing to ride on |
| 51 s idle | 16 | 4 | Only the caller probes, every 25 s in place of 12, and only on the urgent lane. Others cost nothing |
| Closing | 3 | 1 | A reset, if every call was answered |

Our first plan was no keep-alive at all. But the fleet's tunnels delay a packet to a peer that has had none for half a minute, and gossip visits a link only every 44 s.
So look-ups would have met cold paths. That trade was reasoned, and not measured on a fleet.

An idle connection that has died is now found by the next call, not by a probe. That call is made again on a new connection, so that its caller does not blame the server.

## What does not go through the budget

The services and commands have gained or changed about 90 sleeps and timed waits since bddffc7f. We read those that repeat a call to a peer. Most wait for the budget, or are paced by it. These do not:

| Repeats | What bounds it |
|---|---|
| A report, a search for keepers or delegates, a proof's enrolment, a call to a seed or a worker's first contact | One call at a time in a process, with a growing and random pause |
| A keeper's renewal of its lease | A fixed pause, and there are at most seven keepers |
| A gateway's roll call | A fixed number of calls in a period |
| Deleting packs from a cold store | One try in 15 s for each store |
| A command's look for workers | A fixed pause, until the command's patience ends |

So rule 39 holds by those bounds, and by the simulation's count of packets, and not by one mechanism alone.
The simulation varies every sleep and timeout, but not a limit that is compared with the clock, such as how long a gateway doubts its view. That would take a clock that runs at its own rate in each process, which was not built.
