# The check of 0.4.0

A model that wrote none of the product listed its promises, recorded what clients sent and got back while machines failed, and held the record against each. It did so before the last fixes, and again after them.

**On the final code no saved mark or acknowledged change was lost, no re-run was inexact and no verdict was wrong.** But only one of the five runs passed, and a sixth, after two more fixes, met a list that gave one mark a wrong age. The other four were late or refused, or broke the order of eviction or of shedding, on a computer that was overloaded.

## The promises

[The audit's README](../tests/audit/README.md#the-promises) has each with its check. These are from the brief, and from the pages on guarantees, quotas, cold stores, hooks, upgrading and limits. The counts are of the features run on the final code, unless a row names another run.

| Promise | Cases | Broken |
|---|--:|--:|
| A re-run has the live room's hash at every step, so actions keep their order | 6,795 | 0 |
| It has all the steps that were acknowledged, and a held mark is never denied | 4,360 | 0 |
| A mark outlives eviction, power loss on all, old and damaged disks, and two destroyed machines, twice | 1,146 | 0 |
| A mark has three copies when it is saved, and at the end | 2,649 | 0 |
| It has three again within a minute | 1 | 0 |
| It opens while a copy is in reach | 3,431 | **1** |
| Faults make no gap; a re-run across one is refused | 1,818; 2 | 0 |
| A press gets one answer | 1,675 | 0 |
| A patch is reported at its first step; proofs and batches are right | 37; 88 | 0 |
| A recorder stays within its budget | 1,772 | 0 |
| Screenshots keep their step; testers hear of every drop | 1,322; 68 | 0 |
| Recording adds at most 2 ms to a step | 31,589 | **1** |
| The oldest history is evicted first | 163 | **2** |
| A killed room leaves a mark | 8 | **1** |
| A list is whole, or says who is silent | 684 | 0 |
| No lease outlasts a release or a widening; a restored mark opens | 385, 16; 555 | 0 |
| A brief room re-runs from step 0 | 9 | 0 |
| A cap holds; its refusal names the team; a hoarding team leaves people room | 6; 278; 180 | 0 |
| A hook hears of every mark, edit and release; each event is signed and keeps its id | 1,677; 3,714 | 0 |
| Only a fitting token is let in; a revoked one stays out | 550; 509 | 0 |
| Changes and reads have one order, through an upgrade from 0.3.0 (the changes run) | 11,282 | 0 |

## The method

No run of the audit had leases, recipes, paging, quotas or a cold store in use, so [the features run](../tests/audit/README.md#the-features-run) is new. It has twelve machines with their own networks and disks, MinIO, and 18 faults in 300 s, while workers fail every few seconds.
It does not count unless each feature was in use:

| Feature | On the final code |
|---|---|
| Leases | 9,681 vouches, by the recorders' counters |
| Recipes | 1.2 GB made, by their counters; 80 young rooms' marks; 68 brief rooms re-run |
| Segments | 3,392 re-runs on workers. 856 had a worker replaced, but only 3 were split |
| Paging | 6,146 sessions out and 5,459 in, by the counters |
| Quotas | 24 presses of the hoarding team refused, and 49 of the capped one |
| The cold store | 20,268 PUTs, 49,918 GETs and 3,823 DELETEs. 1,440 marks gave up hot copies, and those were re-run 2,398 times |

**The judge was tested twice.** `forge` has 16 new lies, and catches all 267. And six faults were planted in the final record, one at a time: a hash, a lost cold mark, a missing copy, a confirmed re-run of a released mark, a lost event and a refused press. Each failed its own check.

`record-check` is an older checker that is kept outside the tree. It draws its faults at random, and also tries sweeps, rules, backups and drains.
It wanted exit code 0 from an export while a recorder was silent, where the manual says 3. The copy that ran here takes 3 if the file was written and the gap is named, and it re-runs that file too. Nobody else has read that change.

## The runs

Each had six cores of 32, which other work shared, and the time was judged. They ran on 1ec84070, which this page calls the final code.

| Run | Seed | Load | Re-runs | Result |
|---|--:|--:|--:|---|
| `features` | 5081 | 55 to 150 | 6,832 | **Failed** on the five cases in the table above, and one refused `find` |
| `changes`, from 0.3.0 | 5082 | 94 to 125 | 7,294 | **Failed** on 2 steps of 22,260, of 5.6 and 7.2 ms, within 0.2 s of each other |
| `record-check` | 5083 | 76 to 94 | 753 | Passed, with 17 faults |
| `servers` | 5084 | 49 to 76 | 2,697 | **Failed** on 1 step of 13,484, of 4.7 ms, and one refused `rebase` |
| `upkeep`, from 0.3.0 | 5085 | 49 to 130 | 5,845 | **Failed** six checks, and does not count, since five others met no case |

| What failed | What is known |
|---|---|
| A patched re-run found no copy of a step's log | Two of its mark's recorders were wiped a second after it began, and the mark was just going cold. A third had it, and it re-ran later. Why that one did not serve it was not found |
| `find` and `rebase` were refused | Two of six recorders were wiped or cut off, so the ledger had no quorum. `find` also heard no answer from two others |
| A killed room's mark was not listed | Its team was over its quota, so it waited on the room's disk, as the manual says. It was sent two minutes later. The check excuses only full shares |
| One unmarked session outlived others that were 33 s newer | It did so on all three of its recorders, after they had all lost power. The cause was not found |
| In `upkeep`: 58 of 64 presses beside a failing recorder took over a second. A drain, an edit and 7 of 47 questions were refused for silent recorders. 13 of 144 evictions were out of order, and two rooms skipped a checkpoint before they dropped a screenshot | From its 50th second, benchmarks were running on the computer too. The median press went from 0.04 s to 1 to 3 s, and the audit's own loops ran at 60% of their pace. That suggests starved cores, but was not shown, and the run was not repeated. All 2,173 held marks re-ran. Before the last fixes, seed 1 broke none of these checks |
| Steps over 2 ms | Each was preempted, and none was blocked. There was no unrecorded control |

Two changes to the product came after these runs: reads wait for a damaged gateway index to be rebuilt, and a later attempt's prints cover a server's input calls. The first was tried on a running cluster. Commands got the right answer in all 12 tries, and the HTTP API gave 503 in 4 of 6.

`record-check` then ran once more, on 81ad997f, with seed 5086, four cores and 13 faults. Its 602 re-runs were exact and it lost nothing. **But it failed, on a wrong answer:** three confirmed lists by age took one mark for 6 to 13 s newer than it was.
That mark was saved while both gateways were frozen, and its holders lost power a second later, for 5 s. It then had a fourth holder.
Since 3993639d such a mark goes by the latest date that a holder gave it, so the likely cause is the date of that later copy. No release took a wrong mark. It is a known issue, and `UntimedMarks.DISABLED_AreNotRenewedByACopyThatTheirRoomSendsLate` shows that such a copy does it.
Letting any copy that agrees with the room decide would trust a holder whose calendar is as wrong as the room's. So the fix needs a vote among the copies, and each must then say that it agrees.

## Before the last fixes

The audit made nine runs, with 54,746 re-runs, and `record-check` two. They lost no mark, and had no inexact re-run. Of the audit's, only `features` with seed 3 passed whole.

| Found | By | Now |
|---|---|---|
| An upgraded worker exited whenever a gateway of 0.3.0 stopped. Within a `co_await`, g++ 12 evaluated `*reply` in the arm of `?:` that was not taken | `changes`, seed 7 | Mended in 6ed6ed02, with a test. No other such expression has an arm that throws |
| A harmless patch differed, through a stale pointer whose block a string had reused. 0.3.0 does the same | A game written for the purpose | Mended: it is `inconclusive`, which is a known issue |
| Three faults in webhooks and sign-in | [Reading](reading-the-manuals.md#sign-in-and-webhooks) | Mended, with tests |
| Presses waited up to 84 s, at a load of 150. The audit was then starting eight re-runs a second, however many were waiting | `features`, seed 1 | All were saved, and the cluster recovered by itself. A known issue |
| Marks went cold at only 5 to 10 a second, and hardly at all for a minute after a fault. A pass is repeated after 20 times its length, which includes its waits for repair | `features` | A known issue |
| `inspect` lists the runtime's `thread_local_sets` among a game's globals, as 0.3.0 does | The page | A known issue |
| A fix's verdict was from step 0, since it leaves a global otherwise before the window | `servers`, seed 11 | It was true, and the manual says so |

**The audit's own mistakes.** Two were in older runs, and are among [the changed tests](changed-fault-tests.md). The rest were in the new run, before it was first committed:

- It cut half of the machines off within the minute that it gave repair, with the shares nearly full. Repair then took about 63 s. Those faults now come before the machines are destroyed.
- People's marks filled their part before the other team hoarded, so that check met no case. The hoard now comes first.
- Its re-runs on recorders' machines had no bound, and now have one of two.
- It noted a release only once that was answered, and so missed one whose machine lost power.
- It wanted a mark's aftermath while the team was over its quota.

### Tried apart from the audit

| What | Result |
|---|---|
| The three promises that 0.3.0 broke: a late copy's age, screenshots after a crash, and a recorder that is cut off | All three cases pass |
| Four recorders doubled under 44 rooms, with two killed and two frozen | The new half took 54% of the writes. All 352 marks and all 44 whole sessions were exact, with two more destroyed |
| A 55 MB map's parts flipped, cut, emptied or deleted before any recorder had them | Each press was saved and exact. With the map changed too, the press waits and says why |
| 127 short rooms, with frozen and killed recorders, and killed rooms, uplinks and machines | All 39 presses were saved. Every session re-ran from step 0, and three lacked only the step in which both processes were killed |
| Large uploads over TLS, with 105 kills, stops and restarts | All 75 presses were saved and exact |
| Repair of marks of up to 100 MB, a drain, and a gateway killed meanwhile | Whole within 17 s each time |
| Patches with a new field: differences of one step, crashes and hangs, in first and later attempts | Each had the right step |
| The page's progress card in Chromium, with the worker or the gateway killed, and with markup in a file's name | Right |

## Not covered

- More than 18 recorders, so relays and delegates; separate machines; and the sizes `long`, `outage` and `engines`.
- Damaged packs, two stores, and leaving a store. Quotas' weights. Sign-in under faults.
- A lease with clocks that stand still.
- A power loss on a short room's machine, while its recorders are late but not silent.
- Large builds, as against large files of set-up.
- The features run releases only about one mark a second, so the capped team saves few marks. And few of its re-runs are long enough to be split. More of both would be the next step.
