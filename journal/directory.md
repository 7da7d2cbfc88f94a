# Finding marks without a gateway

## The problem

On 1,000 machines, 3,421 presses were acknowledged and none could be re-run, because only a gateway could say who held a
mark. Without that collapse, a burst still made look-ups take 4 s. A new room also needed a gateway to name its recorders.

What costs time there is a first connection: 35 ms, where a warm call takes 1 to 3. A re-run must connect to the holders anyway.
So the floor is one connection if the id names them, and two if it does not.

## The contenders

`directory-bench` runs 1,000 production recorders in simulated time, and charges a new process 35 ms for each connection. It has no
processors, so the calls stand for load. Each row is 300 look-ups, from the id to holds that can be fetched.

| Asking | Median, p99 | Calls | With the gateway paused | Why not |
|---|--:|--:|---|---|
| A gateway | 72, 76 ms | 4 | None is found | Rule 17 |
| Holders named in the answer | 36, 37 ms | 3 | The same | People type an id, or six digits of one. It is stale once repair has moved the mark, so it needs one of the others too |
| Everybody, through a tree | 79, 80 ms | 1,003 | The same | A burst of 500 is 500 calls on every machine, and each look-up waits for the silent |
| **Registrars on a ring** | **75, 77 ms** | **13** | The same | Chosen, with the row above for misses and doubts. Announcing a mark and its session takes 62 calls |

With 20 machines silent too, registrars took 75 ms at the median and 449 at p99, because one old mark in 17 has a silent holder and needs a survey.
Named holders took 36 and 446, for the same reason, and asking everybody 214 and 1,164. All found every mark.

Two more were ruled out by arithmetic, and not built. Gateways that each own a part are the first row again when they are down. Calling
registrars directly saves two hops of 1 to 3 ms, but 50,000 marks in a minute would have each recorder open connections to about 360
others. Through links, no recorder called more than 32.

Three registrars far apart, asked at once, were preferred to three neighbours asked in turn. Their routes share nothing, so no hop needs a timer
to ask another, and no state is handed over when one restarts.

## The roster: first whole, then partial

The first version gave every recorder the whole roster, with digests to find differences. It was never run or committed: at about 350 bytes a line,
5,000 recorders in one process would need 9 GB, and each join is work for everybody. Now each keeps about 45 lines. The price is in the survey:
a parent no longer knows who is behind a silent child, and must ask the recorder before that child. A recorder with a new disk would report its part
of the ring as empty, so it takes no part until its follower has confirmed its place.

## Releases

A holder that missed a release, with the three tombstones on silent machines, looks exactly like a holder of a live mark with three machines down.
a95e6c1 refused both. Rule 17 wants the second re-run, so at first both re-ran, with a warning. Lists still leave such marks out.

That went too far, and the audit re-ran a released mark 5 times in 1,355. Its holder had been down during the release, and had
restarted. Such a holder knows that it may have missed something, so the two cases do differ. A holder is now *unsure* until a gateway vouches for it.

| Tried | Result |
|---|---|
| Unsure until a gateway says "caught up" | Ruled out by reading: a new gateway says so after 6 s, whoever is silent. And repair would copy the mark to recorders that had run throughout, which would then vouch for it. So a copy by repair is unsure too |
| Until a gateway that hears all but two machines has answered | A mark that repair had moved off three dead machines opened only with a warning, though the gateway had run throughout |
| Until a gateway would list its marks | Chosen. The audit then had 0 in 1,376 |
| Comparing silent *recorders* with `copies` (0f78d93) | With four recorders on a machine and two machines down, the audit had 798 of 2,706 held marks refused. Surveys now name the silent machines |

That left a holder that ran throughout but was cut off from the release, with every tombstone silent. A release that a holder does not confirm now goes to six machines,
or all in reach, so three that are down cannot hide it. The mark still opens, with the warning, if all six are silent, or if only three could be reached and they then are.
No design closes that while three machines can take a release and three may be down: the rest have seen just what they would if there had been no release.
A lease would only turn it into a refusal of live marks whenever gateways are down.

Holders vouch for a mark in numbers: three, or two in its first 15 s, when a burst makes the slowest of three slow. Fewer lead to a survey.
Storing tombstones at the registrars would be simpler to read, but the ring changes and old tombstones are not there.

Writing the model showed that a survey is not one instant: three moves can each carry a copy behind it, and it then says "there is no mark".
A recorder now answers for ten seconds for a spare that it has dropped. `tests/model/check` fails without that, and without each of six other safeguards.

## Placement

No recorder knows the fleet's load, so the owner of a map's place asks its followers. 4,000 rooms on 40 maps start within a second on 1,000
recorders in three zones. The average is 12 streams. A gateway's placement gave 20 and 1.6 in [its own benchmark](placement.md), and chance 23 and 10.4.

| Change | Busiest | Maps on a recorder |
|---|--:|--:|
| The next eight, busy at 16 streams, loads up to 250 ms old | 40 | 3.9 |
| Loads up to 20 ms old (6cb498d) | 33 | 4.7 |
| Busy at 18 | 29 | 4.0 |
| Three of each zone, in place of the next eight | 21 | 2.8 |
| The first four places in a fixed order, and a handicap of 8 streams for lacking the map, in place of 2 | **22** | **2.2** |
| For comparison: busy at 20, six places, a handicap of 20 | 23 | 1.3 |

The first guess for the hot spots was stale loads, which explained a third. The rest were recorders that were alone in their zone for a stretch of the ring.
The last row stores less, but would put 20 rooms on three recorders of an idle fleet before it used a fourth.

## What breaks next

- Each call in a survey waits for its slowest part, so a doubt costs about half a second while any machine is silent without refusing.
- After every recorder has restarted with no gateway up, each look-up costs a survey.
- Every command starts at one of the recorders that the settings name. The load driver names 32.

## A test that waits a heartbeat

`TheFirstRoomOfANewClusterIsToldOfAZoneThatStartsLate` stops every server just after a zone has joined, and expects the zone to be remembered.
It once did so without a wait. The other recorders learn of a zone in the reply to their next report, and the zone started on the very second of that report.
With starts from 3.5 to 5 s, the test without its wait passed only at 3.995 s, of twelve times tried. So it had passed by luck, and the manual is right that a zone counts after a few seconds.
