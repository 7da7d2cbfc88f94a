# Starting a thousand machines together

## The problem

Started together, 1,000 machines never founded a ledger. [The simulation](fleet-simulation.md) shows why. Every recorder called all 32 seeds, polled them again in its turn, and then joined and watched the founder while it was alone.

## Options

| Question | Chosen | Not chosen |
|---|---|---|
| Who founds | The seeds. All must answer anyway, so nothing is lost, and the poll is the same one as before | The lowest key on the ring: it must wait for the ring to settle. A gateway: a cluster needs none |
| How a seed knows that it is one | Its first callers say so | By its address in the settings alone, which fails with DNS names |
| A lone keeper | It invites 24. The rest come at about 30 a second until it has recruited | Hiding its ledger from others' searches: see below |
| Joins | Through delegates, in one change a second each | Spread over 20 s, which takes minutes at 10,000 and delays every later recorder |
| The leader's pace | Only while requests often meet | Ten rounds a second, always. A script's edits would take 100 ms each, where they take one round trip |

Clusters of up to 16 found as before, and those of up to 64 join as before.

## What each change gains

Seed 1 with 1,000 machines, on top of a20182fa, with one change taken out at a time. The ledger was then still hidden from searches.

| Without | Changes, s | All joined, s | Otherwise |
|---|--:|--:|---|
| Nothing | 6.4 | 11.8 | The busiest seed has 181 packets a second, and the leader 1,106 |
| Sparing the lone founder | Never | Never | 17 recorders tried to lead |
| Joins through delegates | | Not in 58 s | The keepers cannot hear each other |
| One seed for a first contact | 10.1 | 16.5 | 680 at a seed, with drops |
| Only seeds found | 8.4 | 10.1 | 4 recorders led, and 33 more were canvassed |
| Searching among links, not seeds | 5.3 | 9.5 | 352 at a seed, with drops. It is quicker, but grows with the fleet |
| Keepers that are not seeds | 6.7 | 12.0 | 1,244 at the leader |
| The leader's pace | 6.4 | 11.8 | 1,182 at the leader. It matters under load: 50 readers cost nine keepers under 200 calls a second |

Without the first two, the collapse sustains itself.

## Wrong guesses

- **That hiding a new ledger would spare its founder** (73109dc9). Another seed's poll passed the news to its whole roster, and 150 recorders then held the founder up for 3 s.
  And after `tickrec rebuild` the lone keeper is already being watched by half the fleet. It was offered 4,170 packets a second, and had no quorum after 30 s. Holding callers back covers both: changes are taken 1.6 to 5.1 s after a rebuild, in three seeds.
- **That three keepers are enough to let everybody in.** In one seed a swamped keeper found only two recruits after a rebuild. The fleet then kept all three full, and they never had a quorum. It now waits for a keeper to every 120 recorders, or seven.
- **That a first contact may be repeated every second.** At 10,000 machines, 3,500 packets a second were offered to each seed, and there was no ledger after 40 s. Workers' calls were 39% of them, and searches for the ledger 34%.
  With over 16 seeds, a recorder now asks nothing more until its first contact is answered, and both wait up to 24 s after silence. The ledger then took changes after 17 s.
- **That one meeting of two requests shows a crowd.** A gateway's read beside a script then slowed the script for a second. It now takes more than four meetings a second.
- **That joining slowly was harmless.** The first mark ended [the set-up](admission.md) while some recorders were still outside. When all lost power 5 s after the start, nine of 1,000 came back as strangers, and stored nothing.
  Gateways now admit recorders as they report, and the set-up's last call grows with the fleet. The price: a drill that starts within 30 s of a large new cluster's first mark is admitted too.

## Larger fleets

Seed 1, just before 29eb9108. Packets are a second, at the busiest machine at rest. The 1,000 are from a few commits earlier.

| Machines | Changes, s | All joined, s | Gateway | Leader | Keeper | Delegate | Seed | Other |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 1,000 | 3.6 | 11 | 214 | 561 | 321 | 85 | 55 | 61 |
| 3,000 | 4.6 | 14 | 371 | 561 | 435 | 122 | 109 | 84 |
| 10,000 | 17.1 | Not known | | | | | | |

At 3,000, the look-ups of the rooms' first ten seconds had a p99 of 0.56 s.

## Towards 10,000

Its first 40 simulated seconds take 12 minutes and 5 GB. Each row adds to those above it. Packets are offered each second, at the busiest machine.

| Change | Changes, s | Gateway, first 10 s | Gateway, next 30 s | Keeper, next 30 s |
|---|--:|--:|--:|--:|
| None | Not in 25 | Not known | Not known | Not known |
| A worker tries its own machine's recorder first. A recorder waits up to 2 s to call a seed, walks to its place before it calls its other links, and reports to no gateway while its seeds are slow | 4.8 | 6,799, with drops | 2,039 | 6,059, with drops |
| The first report waits 2 ms for each recorder. Few watches go round their relays, a relay makes three calls a second, and first watches are spread over 20 s | 4.5 | 6,646, with drops | Not known | Not known |
| The first report also waits until the fleet has not seemed to grow for 3 s | 4.6 | 2,583 | 1,037 | 3,491, with drops |
| A relay chooses the keeper for all its recorders, and slows down while it fails | 4.6 | 2,580 | 1,424 | 1,673, with few drops |

The wait for each recorder gained nothing alone: while the ring takes shape, a recorder takes the fleet for a small one. So 1,144 recorders were delegates, where 128 should be.
At 1,000 machines, the first row took joining from 11 s to 9, and a seed's packets at rest from 55 to 44.

Before the last row, keepers that were once full stayed so, and had no leader. Each recorder went to another keeper when its watch failed, so those of one relay drifted apart, and each of its three turns a second became a call to every keeper.
That was 327 calls and 144 new connections a second at each, beside 74 calls of delegates with joins.

With it, all 10,000 have joined after 63 s. At rest the busiest gateway then has 475 packets a second, the leader 785, and any other machine 174, against 195, 512 and 87 with 1,000.

**What stands in the way.** In the rooms' first ten seconds, presses were saved and re-ran, but in 3.6 s: no look-up was confirmed, and no search answered. The keepers are then full with the joins of 443 delegates, where 128 should be.

The profile of the simulation is flat. Huge pages save a third, and another allocator saved 12% more, which was not worth a dependency.

## Left as it was

- With no seeds, several recorders of a large fleet may found at once: seven did. Their ledgers become one.
- After an outage every recorder asks the leader once for its newest entry. That delays changes by about 5 s, and does not repeat.
- `tests/model/joining.pml` is unchanged. A batch is judged join by join, and no safeguard has moved.

## On real processes

One run each of `bench/collapse/run`, with 300 machines. 0.3.0 had no ledger after 30 s, and most of its look-ups failed. At 8066c02c the ledger answered after 6.0 s, 52 marks were verified a second, and look-ups took 11 ms at the median and 25 ms at p99.
