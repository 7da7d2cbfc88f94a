# A gateway that falls behind

## The problem

On 1,000 one-core machines, all three gateways of a95e6c1 collapsed while 50,000 marks were being saved, and were still
down minutes after the load had ended. None of 3,421 acknowledged presses could be re-run.

`bench/overload/run pause` shows the same on one computer: 1,000 real recorders over TLS, and one gateway that is frozen for
70 s and then given a twentieth of a core. After 120 s it could not answer `status`, and had given up on all 1,000.

The loop that kept it down:

1. A report timed out after 3 s, and its caller took that for a dead connection.
2. 250 ms later it came back with a new TLS handshake, which costs the gateway about seven reports.
3. The gateway served the oldest connections first. Their callers had long gone, so no work that it finished was of use.
4. It blamed the recorders for the silence, and ordered repairs, which were more calls.

## The roofline

On these virtual machines a report costs about 0.1 ms in a batch, and 0.25 ms when it wakes a sleeping gateway, of which 44% is
system calls. The simulation charges 0.1 ms, 40 ns a byte, and an estimated 0.7 ms for a handshake.

| For one gateway and 1,000 recorders, by arithmetic | a95e6c1 | Now |
|---|--:|--:|
| Idle reports a second | 333 | 200 |
| Bytes of each, with its reply (simulated) | | 530 |
| Reports a second while 50,000 marks are saved in a minute | 2,500, one for each copy | At most 700 |
| Handshakes a second while it is too slow | 300 | 0 |
| Work to hear everyone after a pause | Never ends | 1,000 reports: 0.1 s |
| The same after a lost network | Never ends | 1,000 handshakes: 0.8 s, or 16 s on a twentieth of a core |

## What each change gains

`tests/simulation/overload_test.cpp` runs the production recorders and gateway. We switched the changes off and on in a scratch copy.
Each cell is the seconds until the gateway has everything right again, with the needless copies that it ordered in brackets. The gateway has
a twentieth of a core, or a fifth in the storm, which is 50,000 marks in a minute with a restart half way. "Never" is over 120 s.

| | Paused 70 s | Cut off 6 s | Cut off 40 s | Storm |
|---|--:|--:|--:|--:|
| None of the changes | Never | Never | Never | Never |
| Only: a slow server keeps its connection | Never | 55 (1,504) | 49 (4,782) | Never |
| Only: late requests are dropped unread | Never | Never | Never | 1 |
| Only: a report waits two minutes, not 3 s | 10 | 25 (358) | 27 (1,920) | 1 (5) |
| Only: back-off with jitter | Never | Never | Never | Never |
| Only: the gateway sets the pace | Never | Never | Never | 2 (51) |
| **All** | **4** | **21** | **21** | **2** |
| All but keeping the connection | 4 | 21 | 21 | 2 |
| All but dropping | 4 | 21 | 21 | 2 |
| All but waiting | 16 | 22 | 22 | 2 |
| All but back-off | 4 | 21 | 21 | 2 |
| All but the pace | 6 | 23 | 25 | 1 |
| All but blaming itself | 4 | 21 (765) | 21 (2,668) | 2 (51) |

We expected back-off, the textbook cure, to matter most. Alone it cures nothing, and with the others it adds nothing that these
cases show. What ends the collapse is patience: a recorder has one report in flight, so if it waits for the answer, the gateway's
queue can never be longer than the fleet. Back-off stayed for a gateway that is down, where it takes refused connections from 4,000 a second to
under 300. Keeping connections and dropping late requests stayed because commands and rooms cannot wait two minutes, and the row
"all but waiting" shows that together the other changes carry such callers. Only self-doubt prevents needless copies.

On real processes, with a load average of 30 to 130 from other work, one run each:

| | a95e6c1 | ea7ab58 |
|---|--:|--:|
| Paused 70 s, then a twentieth of a core | Not recovered in 120 s; 1,000 given up on | 8.3 s; none given up on, no repair |
| 50,000 marks in 75 s on a fifth of a core, restarted half way | Not run | All listed 6.8 s after the last; no repair |
| Idle, share of a core | 4.2 to 5.5% | 3.7 to 5.0% |

The idle cost hardly fell with the number of reports. Each now wakes a colder process.

## After a storm

`mark-storm.toml` failed the Recovers gate twice on 100 machines, for different reasons. Neither was a queue.

| Slower afterwards | Cause | Cure |
|---|---|---|
| A search, 44 to 197 ms | The newest marks were found by reading all of them | An index by age: 38 ms before, and 35 after |
| An acknowledgement, 26 to 34 ms | Every report summed all holds of each live session, for each gateway. That was about a third of a recorder's profile | The sum is kept (ba06607). The next run had 25 ms before, and 29 after |

On one shared computer the workload measures the driver. It called 21% and 60% of the presses unanswered in two runs with the cores full,
while no uplink logged a hold of over a second. We infer that its one thread, which also starts 83 re-runs a second, fell 10 s behind.

On a machine loaded fourfold, the audit saw a gateway that restarted at the peak order 14 needless copies: it gives a hold 3 s, and presses took 4.4. We tried
the full 20 s for holds that a recorder had just been given. A test then lost a mark, to an old disk and two destroyed machines, so the spare copies stay.

## Choices

**How a deadline travels.** Clocks need not agree, so a call carries its timeout, and the server adds how long the bytes lay in its
socket, which `TCP_INFO` gives. That is a lower bound, so nothing is dropped wrongly. We weighed estimating each caller's clock from the quickest
request seen. It is more exact for a stream of requests, but a suspended machine would have all its calls dropped.

**When a connection is dead.** A timeout says nothing: a frozen server's kernel still acknowledges. Two retransmissions in a row do.
Reports have a lane of their own, which gives up after 3 s without an acknowledgement, so they can wait two minutes for an answer and still return soon after a partition.

**Recorders that watch and repair one another,** as Ceph's do, were weighed and not built. Pings between neighbours would let reports be rarer still,
but the search needs the inventories anyway, and they are 5% of a core. Repair by holders would need each to know the others' copies,
which is the gateway's index again, in a thousand parts. The cost of this choice is that repair waits while every gateway is down.

## What breaks next

The simulation holds 5,000 recorders with one core, through a restart. From 2,000 on, the heartbeat is at its limit of 10 s, so reports grow with
the fleet again: 500 a second at 5,000, and a whole core near 40,000. Sessions come first. Each live one changes in every report of its three
recorders, and every gateway indexes all of them and all marks. Past that, gateways must each own a part.

## Not done

`ask_any` and `Backoff` are the one policy for calls that any peer can answer. A hold and a fetch still choose their next recorder themselves,
because they need several peers at once, and judge lateness by the others' speed.
