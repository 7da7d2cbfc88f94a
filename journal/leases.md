# Leases: taking the ledger off a re-run

**Problem.** On 1,000 machines, finding a mark took 4.3 s at the median. Each look-up read the ledger, and all but 28 of 3,425 waited out its 3 s.
A slow read was asked of four seeds, each of which asked another keeper every 150 ms, so 55 questions a second became 1,015. A slow look-up then surveyed the fleet.

**Decision.** [A holder vouches for its marks under a lease](../docs/internals/leases.md), and the leader recalls a mark before it proposes its release. With no vouch, the play starts and only the verdict waits.

## Options

| Option | Result |
|---|---|
| Ask the ledger beside the play, and no more | Built, as the fallback. In a burst of 500 presses it takes 0.25 to 0.45 s, since the leader paces its rounds |
| Make the release, and acknowledge it once holders have it | The first plan. Not linearizable: a gateway lists the mark as released while a holder still opens it. Hiding the entry would stall every confirmed read |
| **Recall, and then make it** | Chosen. Gateways, old ones too, need no change |
| A lease of 10 s | Not built. A silent holder would outlast a client's 4 s |
| A lease of 2.75 s | After the loss of a leader a release took up to 2.4 s, and the simulation allows 2. It failed 11 of 45 seeds |
| **2.25 s, renewed right after a round** | No such failure in 230 seeds |
| Watches through the reports' delegates | Not built. They can afford a call from each member every 4 s, and a lease needs one a second |
| **512 fixed arcs** | They need no estimate of the fleet's size. At 1,000 machines a keeper hears 50 calls a second, where it heard 111 |

## Paused machines

No lease is safe by steady clocks alone if a holder's can stand still, as a paused virtual machine's does. The asker's clock has run, but the two share only the calendar. So a vouch names its end by the keepers' median calendar.
Two holders' vouches would also do, but not for a paused keeper that serves both. The price is that a command with a wrong calendar gains nothing from leases.
We first had the holder check its own calendar too. That only switched leases off on more machines.

## The model

`tests/model/lease.pml` has two leaders, a voter with an old disk, a keeper, a relay and a holder that gets the mark at any time. It holds in 3.3 million states, and in 1.5 million with clocks that stand still. It fails without any one of ten safeguards.
An eleventh, that a keeper refuses a replaced leader's grant, turned out not to be needed, and was not built: it is enough that each lease takes the place of the last. A term is one tick there. With two, the states did not fit a quick test.

The simulation takes every vouch that is sent as a read, in its check of linearizability. With recalls taken out, that failed 1 of 12 seeds.

## What each part gains

In the simulation of 1,000 machines, with packets counted. A look-up is timed until it is confirmed. The burst is 500 presses in the second in which 20 machines crash.

| | Median, s | 90% | 99% |
|---|--:|--:|--:|
| Ordinary presses | 0.033 | 0.037 | 0.069 |
| The burst, with leases alone | 0.050 | 0.304 | 0.442 |
| The burst, waiting at the holder for a new mark's word | 0.048 | 0.084 | 0.119 |
| While 50 machines are cut off, in two runs | 0.034 | 0.041 and 0.178 | 0.185 and 0.610 |

We guessed that the tail was registrars waiting for news that a crashed hop had lost. It was not: 141 marks were so new that no holder had its keeper's word yet, and their look-ups went to the leader.

With 300 real recorders whose packets were limited, on one busy computer, 46 look-ups took 0.014 s at the median and 0.018 s at 90%, all confirmed. In 0.3.0, 41 of 89 failed. That run has the other changes to the fleet too.

At rest the leader has 452 packets a second and the busiest other keeper 316. Leases cost the leader 62 of those. Keeping watches away from the leader would save it 170, but each change of leader would then make recorders list their marks anew.

A cold look-up makes two calls in a row, on four new connections: one to a seed, and one to each holder, from which the play then fetches. It made a third call before, and the seed a fourth.
With handshakes and three hops to a registrar, that is nine round trips. Only an id that named its holders could have fewer calls.

## Slowness

- A command goes on to another seed only when one is silent, fails or cannot reach the rest. A ledger that takes 0.7 s now gets one read for each question.
- No survey is made while a named holder is alive, or when no registrar answered in time.
- That at first refused a mark in a test with a tenth of the fleet cut off, since silent registrars look like slow ones. So the same seeds are asked once more after 1.7 s, when their routes leave the silent hops out.
