# The audit

The simulation and the load driver were written alongside the product, and could share its blind spots.
[tests/audit](../tests/audit/README.md) was written from the requirements, the docs and `--help` alone. It drives
only programs that a user has, and judges afterwards, so a record can be judged again by a better check.

## Rules 9 and 16 to 19

**Problem.** The audit knew only the promises of a95e6c1. It excused every failure while the gateways were down, and its six recorders
were too few to have registrars. So it gained a third run, [the outage run](../tests/audit/README.md#the-outage-run), and 19 checks.
`forge` catches all 136 forged records. `tests/audit all` took 10 min 3 s to 10 min 48 s.

No run had a wrong hash, a wrong verdict or a lost mark. **No outage run has passed.** But for those of 1061b34, the local runs shared 32 cores with
builds and other tests, so they say little about time. The separate machines were 14 with two cores each, of which two were spares.

| Product | Run | Load average | Re-runs | Marks | Failed |
|---|---|---|--:|--:|---|
| 0f78d93 | Upkeep | About 40 | 16,724 | 4,478 | Finding 28 |
| | Outage | About 40 | 19,676 | 6,043 | Findings 26, 27 and 29 |
| d3ce2fa | Long | | 15,623 | 3,761 | Nothing |
| | Upkeep | About 55 | 11,567 | 3,227 | Finding 28 |
| | Outage | About 55 | 14,984 | 5,846 | Findings 26, 29 and 32 |
| ee2ecf1 | Long, on separate machines | | 11,132 | 3,213 | Finding 4: 1 step of 83,405 |
| | Outage, on separate machines | | 14,633 | 5,877 | Finding 29; finding 4: 10 steps of 47,550 |
| b4ff612 | Long | | 12,114 | 3,190 | Finding 4: 1 step of 84,442 |
| | Upkeep | About 130 | 6,733 | 2,182 | Three rooms skipped shortcuts; two checks met no case |
| | Outage | About 130 | 12,338 | 5,368 | Findings 4, 29, 30 and 32; presses were slow in the storm and after it |
| 7d2d9b0 | Long | 80 to 196 | 10,234 | 2,890 | Finding 4: 2 steps of 82,713 |
| | Upkeep | 80 to 158 | 10,971 | 3,258 | Nothing |
| | Outage | 80 to 158 | 14,419 | 5,651 | Findings 29, 31 and 32 |
| **1061b34** | Long | 3 to 27 | 18,319 | 3,897 | Finding 4: 1 step of 85,892, at 2.3 ms |
| | Upkeep | 18 to 61 | 16,693 | 4,651 | Findings 33 to 35 |
| | Outage | 18 to 61 | 16,919 | 5,948 | Finding 29 |

| | What was seen | State |
|---|---|---|
| 25 | A holder that was down during a release let the mark re-run, once all its tombstones were silent: 5 times in 1,355 | Fixed in 0f78d93: 0 in 1,376, and 0 in 1,349. **Open** by design for a holder that ran throughout but was cut off. That mark opens with a warning, where a95e6c1 refused |
| 26 | That fix counted silent recorders, not machines. With two machines of four recorders down, it refused 798 of 2,706 re-runs of held marks | Fixed in 27224a1: 0 of 1,894 on separate machines |
| 27 | A patched re-run of Brawl did not end in 120 s | Fixed in cd0b75d, and not seen since |
| 28 | A frequent presser waited up to 9.9 s, and was told "share full" at 77% | Fixed in part in 1ea6926: see finding 34 |
| 29 | Brawl breaks the 2 ms and leaves steps unhashed. At 1061b34, 832 of 2,700 steps were 2 ms slower than their twin, and 69 faster. 12 were unhashed, which shortened 6 of 18 presses | **Open**. The two synthetic playtests add 0.9 ms or less at p99 |
| 30 | A gateway that restarted in the storm ordered 14 needless copies, of 4,181 marks. It gives a new hold 3 s, and presses took 4.4 s | **Open**, and seen once. A wait of 20 s lost a mark in `AnOldDiskIsMadeGoodSoon` |
| 31 | With two machines down and no gateway, 5 of 1,002 re-runs were refused, up to 6.5 s after the other recorders restarted. One of those was counted as silent. A survey gives a link that was last silent 160 ms, which may be why | 680f8ab waits longer. 0 of 1,964 at 1061b34, on a calmer computer |
| 32 | After the storm, the median `show` was over 1.25 times as slow, beyond the control's slow-down | **Open**. Seen only on an overloaded computer, where most of the storm's marks were not yet released. Not at 1061b34 |
| 33 | Rebuilt rooms of the synthetic game write log format 2, which a95e6c1 cannot read. During the upgrade, its commands refused 216 re-runs of held marks. Its worker called 5 good marks `failed`, and they stayed so, though they re-run | **Open** at 1061b34. The audit upgrades one rooms' machine first. The changelog puts rooms last, but with the engineers, and does not mention the format |
| 34 | With one recorder mute, 6 of a frequent presser's refusals took 1.3 to 3.1 s. Two others took 10 s, and said "share full" at 79% | **Open** |
| 35 | During a drain, one recorder evicted a session 45 s out of order: 1 of 350 | **Open**, cause not shown |

### Age

Three recorders and three gateways of d3ce2fa saved and released 50 marks a second, in 100 to a session. Their heaps level off once tombstones
leave memory, but then still creep. The cause is not known: sessions accumulated too. A list took 2 to 15 ms throughout.

| Minutes | Releases | Gateway, MB | Recorder, MB |
|--:|--:|--:|--:|
| 6 | 18,100 | 49 | 14 |
| 12 | 36,100 | 84 | 22 |
| 27 | 81,100 | 84 | 23 |
| 39 | 117,100 | 98 | 27 |

### What a95e6c1 left

1061b34 opened a stopped cluster's folders, 12 exports and 5 recordings with the same hashes, holds, edits and screenshots. An old server recorded through the new uplink.
Of 183 end-to-end tests of a95e6c1, with its examples, 175 pass on 7d2d9b0. Seven fail on changes that the changelog lists: `--trust`, starting from step 0, and write marks.
The eighth is its tutorial. All 21 commands run, two have new words, and a `prove` that advised `--from 0` now does that by itself.

### Tests that their authors had changed

| Test | As strict? |
|---|---|
| `AReleaseIsNotUndone…` | **No.** It expects the released mark to open (finding 25). It has been renamed to say so |
| The wiretap's `LocateMark`, and the engineer's check of a released mark | **Not at first:** a reply's own claim of doubt excused it. Yes since 27224a1 |
| The limit on peers | **Not at first:** 40, where 32 is measured. Now 33 |
| The wiretap's rule 15, `AWithheldMark…`, the referee, the engineer's excuse for an unhashed step, `autopsy.cpp` | Yes. The referee and the excuse now demand the whole window |
| The three mutants of `Spread`, `rule-10-evict`, `rule-15-catch-up` and `rule-12-vouch` | Yes: each was run and caught, the last only at seed 374 |
| The removed `rule-12-old-restart` | Yes: `AnOldTombstoneStillWinsOverHoldsAndFacts` fails on it |
| `old_releases_test`'s 2 s, `recovery_test`, the doctor's `--allow`, `patient.cpp`, `duel.cpp`, the page's "high tag", `test_room.py` | Yes, by reading |
| The truth in aad56c8 | The loop's counter, yes. The renamed row is arguable and favours tickrec, which its journal says |
| `judge_rerun` in 564e068 | Looser, but only as far as its README already said |
| The last holder's test, split in 680f8ab | Yes: it wants the refusal, a command that works meanwhile, and the exact re-run afterwards |
| The driver's Tick tests | They follow the gate's new definition, and fail two planted faults |
| The audit's own, in 185b341 | **No:** any press could be refused as "flooding". That is now checked |

### Mistakes in the new checks

- One wanted a label on unhashed steps after a patch's first difference, which are never played.
- One judged a refusal by a status that counted two machines which were down at the press.
- Brawl's twin was played after the room, without the load of its re-runs. It now plays beside it, and Brawl still fails.

## The runs at c5cab4f

The product is that of 694b4c2, the seed and the settings are [d7a19f3's](#the-runs-at-d7a19f3), and `forge` caught all 100 forged records.
**Both long runs that finished failed on the 2 ms, and on nothing else.** The first local one was stopped by [a mistake of the audit's](#the-audits-own-mistakes),
so it was made again with 2471bb9. The others ran once.

| Run | Load average | Re-runs | Marks | Mismatches | Marks lost | Steps over 2 ms: light and marked 40 MB; other 40 MB | Verdict |
|---|---|---|---|---|---|---|---|
| Long, stopped at 94 s | 1 to 16 | 11,033 | 1,907 | 0 | Not known | 1 of 34,229; 0 of 1,200 | None, but finding 4 would have failed it |
| Long | 1 to 20 | 27,036 | 4,956 | 0 | 0 | 3 of 90,355; 1 of 3,600 | Failed: finding 4 |
| Upkeep | 6 to 15 | 17,602 | 4,657 | 0 | 0 | 0 of 23,288 | Passed |
| Long, on separate machines | | 17,318 | 3,829 | 0 | 0 | 2 of 88,381; 0 of 3,600 | Failed: finding 4 |

None of the seven slow steps was blocked, and the record does not show what took their time. The slowest unrecorded step took 1.6 ms locally, and 0.85 ms on the separate machines.

| Run | Machine | Noted at, s | Room | Step | CPU time, ms |
|---|---|---|---|---|---|
| Stopped | 10 | 40.6 | Marked 40 MB | 181 | 3.0 |
| Local | 10 | 17.3 and 69.0 | Marked 40 MB | 1 and 16 | 2.4 and 6.3 |
| Local | 9 | 67.8 | 40 MB, 1,500 scattered writes | 1 | 2.5 |
| Local | 8 | 68.7 | 1 MB, with a flood of screenshots | 225 | 6.7 |
| Separate | 9 | 44.0 | 1 MB, scattered writes | 712 | 4.4 |
| Separate | 10 | 112.0 | Marked 40 MB | 143 | 4.1 |

Two more local steps took over 2 ms of CPU and broke no check. Each was step 1: 2.01 ms in a 40 MB room with 1,500 scattered writes, and 4.2 ms in an unpaced room that fills the disks.
The marked 40 MB rooms' p99 was 1,000 µs locally and 752 on the separate machines, so the longer tail that those had at 8a8296c did not come back.

The separate machines were as before, and one recorder's had Linux 6.18. The power loss of all six recorders took 5.5 s, so the steps after it came 3.1 s behind
the schedule. Late in the run the median machine used 28% of its cores. 880 of 4,659 presses were refused as "share full".

**The long run now kills uplinks in their rooms' first 0.2 s,** since it had missed [the loss of a first world](uplink-spool.md#the-first-world-was-in-no-spool).
In a 24 s trial on the programs of 77d8922, all 20 presses in such rooms broke `faults_make_no_gap`. Each finished long run had 47 such rooms and 94 presses. All were
saved in full, but for 1 and 26 that met a full share.

Two changes to other tests were checked:

- 81ef454 is as strict. It changes no assertion, and plays past the 3,600 steps by which a base is due.
- b336015 fails a load whose fault finds no target until the load has ended. But a look at frozen gateways could still return late, as at 77d8922: a crash due at 6 s
  of 8 struck at 9 s, and the run passed. Since fa4e631 that fails too. Unlike at 77d8922, a fault that waits for its target and finds it in time passes, and `event_delay_ms` only reports the wait.

## The runs at 8a8296c

The product is that of dd2f7a3. Each ran once, with the seed, the checks and the settings of [d7a19f3's](#the-runs-at-d7a19f3), and `forge`
caught all 100 forged records. **Both long runs failed on the 2 ms, and on nothing else.**

| Run | Load average | Re-runs | Marks | Mismatches | Marks lost | Steps over 2 ms: light and marked 40 MB; other 40 MB | Verdict |
|---|---|---|---|---|---|---|---|
| Long | 2 to 15 | 29,913 | 4,489 | 0 | 0 | 2 of 86,772; 0 of 3,600 | Failed: finding 4 |
| Upkeep | 4 to 19 | 17,954 | 4,689 | 0 | 0 | 0 of 25,124 | Passed |
| Long, on separate machines | | 17,910 | 3,831 | 0 | 0 | 9 of 85,188; 0 of 3,600 | Failed: finding 4 |

Both broke `recording_adds_at_most_2_ms` and `heavy_rooms_have_no_more_slow_steps_than_unrecorded`. None of the 11 slow steps was blocked,
and the record does not show what took their time. Nine were in the marked 40 MB rooms, which have 300 scattered writes a step.
The slowest unrecorded step took 0.8 ms locally, and 1.3 ms on the separate machines.

| Run | Machine | Noted at, s | Room | Step | CPU time, ms |
|---|---|---|---|---|---|
| Local | 9 | 182.0 | 0.5 MB, scattered writes | 302 | 2.5 |
| Local | 10 | 182.2 | Marked 40 MB | 21 | 11.4 |
| Separate | 10 | 1 | 1 MB that sweeps | 26 | 3.1 |
| Separate | 10 | 1 to 7 | Marked 40 MB | 1, 39 and 155 | 3.4, 3.1 and 2.3 |
| Separate | 10 | 155 to 156 | Marked 40 MB | 1 and 25 | 2.2 and 2.2 |
| Separate | 10 | 180 | Marked 40 MB | 233 | 2.5 |
| Separate | 10 | 208 | Marked 40 MB | 72 and 73 | 7.3 and 5.3 |

Three more steps took over 2 ms of CPU and broke no check. On the separate machine 9, step 1 of a 40 MB room with 1,500 scattered writes took 2.18 ms, of
which about 0.45 is the game's own. Locally, two were in the unpaced rooms that fill the disks: 2.5 ms at step 1, and 3.6 ms at step 8.

The marked 40 MB rooms had no slow step at 1025296. On the separate machines their tail is longer too, and locally it is not:

| Commit | Local: median and p99, µs | Unrecorded | Over 2 ms | Separate machines: median and p99, µs | Unrecorded | Over 2 ms |
|---|---|---|---|---|---|---|
| d7a19f3 | 655, 912 | 124, 203 | 0 of 3,719 | 653, 991 | 115, 205 | 1 of 3,662 |
| 1025296 | 581, 849 | 116, 182 | 0 of 3,728 | 638, 940 | 114, 197 | 0 of 3,670 |
| 8a8296c | 594, 839 | 119, 193 | 1 of 3,509 | 664, 1,226 | 118, 230 | 8 of 3,618 |

One run of each cannot tell whether dd2f7a3 or the machine is the cause. Each run had fresh virtual machines, one machine plays all these rooms, and
a light room on it was slow too. The two local steps were in different machines' rooms, at about the same time.

On the separate machines, each fault came within 0.5 s of the schedule, and late in the run the median machine used 30% of its cores.
One recorder's and one spare had Linux 6.18. 781 of 4,574 presses were refused as "share full". The record has the shares' fill for 780, and it was never under 80%.

8a8296c itself adds the test that [was missing at 1025296](#the-runs-at-1025296). It fails if a part of the world is expected to take only its share of a cluster's faults.

## The runs at 1025296

The product is that of 26c8295. Each ran once, with the seed, the checks and the settings of [d7a19f3's](#the-runs-at-d7a19f3), and `forge`
caught all 100 forged records. **The long run on separate machines failed on the 2 ms, and on nothing else.**
dd2f7a3, which changes when a step stops being tracked, is later than these runs.

| Run | Load average | Re-runs | Marks | Mismatches | Marks lost | Steps over 2 ms: light and marked 40 MB; other 40 MB | Verdict |
|---|---|---|---|---|---|---|---|
| Long | 1 to 18 | 29,967 | 4,683 | 0 | 0 | 0 of 86,763; 0 of 3,600 | Passed |
| Upkeep | 5 to 18 | 18,297 | 4,775 | 0 | 0 | 0 of 28,131 | Passed |
| Long, on separate machines | | 17,291 | 4,040 | 0 | 0 | 3 of 85,916; 2 of 3,600 | Failed: finding 4 |

None of the five slow steps was blocked, and the record does not show what took their time. The light rooms' came hundreds of steps
after their start, and their worlds are smaller than a huge page. The slowest of the 7,200 unrecorded steps took 1.1 ms.

| Machine | Noted at, s | Room | Step | CPU time, ms |
|---|---|---|---|---|
| 9 | 18 | 40 MB, 1,500 scattered writes | 2 and 21 | 2.7 and 3.4 |
| 9 | 80 | 1 MB, with a flood of screenshots | 924 | 3.1 |
| 8 | 138 | 1 MB, 125 scattered writes | 501 | 2.4 |
| 9 | 241 | 0.5 MB that sweeps | 233 | 2.3 |

Three more steps took over 2 ms of CPU and broke no check. Locally, step 1 of a 40 MB room with 1,500 scattered writes took 2.07 ms, of which
about 0.35 is the game's own. Two were in the unpaced rooms that fill the disks: 2.01 ms locally, and 2.8 ms on machine 9.

On the separate machines, each fault came within 0.7 s of the schedule, and late in the run the median machine used 33% of its cores.
One recorder's had Linux 6.18. 660 of 4,678 presses were refused as "share full", none with the shares under 80%.

Finding 24 is gone. These are the 1,200 steps of the 40 MB rooms that sweep:

| Commit | Local: median and p99, µs | Unrecorded | Over 0.8 ms | Separate machines: median and p99, µs | Unrecorded | Over 0.8 ms |
|---|---|---|---|---|---|---|
| d64ca35 | 204, 331 | 157, 248 | 0 | 292, 777 | 219, 745 | 9 |
| d7a19f3 | 302, 1,205 | 195, 358 | 265 | 475, 1,335 | 185, 409 | 480 |
| 1025296 | 227, 456 | 171, 289 | 1 | 267, 960 | 208, 885 | 36 |

Its fix, 2618b84, replaced a test with one as strict. It keeps the old assertion, for 300 faults, and adds 170 and 244, which fail on the code before.
But all three now return before the rule that the old test was named for: that a part of the world is expected to take all of a cluster's faults.
That rule still applies to 160 faults or fewer, and with it taken out all of `world_test` passes.

## The runs at d7a19f3

Each ran once, with seed 1, against 59 checks, and `forge` caught all 100 forged records. The local ones had `--isolate` and a 32-core
computer, and the upkeep run starts on 9acff06. **Both long runs failed on the 2 ms, and on nothing else.**

| Run | Load average | Re-runs | Marks | Mismatches | Marks lost | Steps over 2 ms: light and marked 40 MB; other 40 MB | Verdict |
|---|---|---|---|---|---|---|---|
| Long | 3 to 15 | 28,908 | 4,626 | 0 | 0 | 1 of 86,020; 0 of 3,600 | Failed: finding 4 |
| Upkeep | 5 to 17 | 17,378 | 4,706 | 0 | 0 | 0 of 24,924 | Passed |
| Long, on separate machines | | 18,796 | 4,297 | 0 | 0 | 3 of 85,572; 2 of 3,600 | Failed: findings 4 and 24 |

None of the six slow steps was blocked, and the record does not show what took their time. The unrecorded twins of the 40 MB rooms
had no step over 1 ms, in 7,200 in each run.

| Run | Machine | Room | Step | CPU time, ms |
|---|---|---|---|---|
| Local | 10 | 2 MB, 125 scattered writes | 17 | 5.5 |
| Separate | 9 | 1 MB, with a flood of screenshots | 29 and 400 | 2.1 and 11.1 |
| Separate | 9 | Two of 40 MB that sweep | 119; 206 | 3.1; 2.5 |
| Separate | 10 | 40 MB, 300 scattered writes | 20 | 3.3 |

The separate machines were as at d64ca35, but that one recorder's had Linux 6.18. Each fault came within 0.7 s of the schedule, and late in
the run the median machine used 28% of its cores. 394 of 4,650 presses were refused as "share full", none with the shares under 80%.

Since e8ec7a9 the long run also has 40 MB rooms with 300 scattered writes a step, so that only their first part is tracked.
Each is pressed five times, first within a second of its start. Before, no 40 MB room was marked.

| These rooms, 15 in each run | Local | Separate machines |
|---|---|---|
| Marks, all re-run; those from the first second | 66; 15 | 65; 13 |
| Presses refused as "share full" | 9 | 10 |
| A press in the first second was saved after, ms: median and worst | 106, 836 | 132, 678 |
| A step, µs: median and p99 | 655, 908 | 653, 978 |
| The same unrecorded | 124, 202 | 115, 205 |

No 40 MB room had an unhashed step. None started on a crowded core, so these runs show that a hurried base is exact, but not what hurrying saves.

### Changes to other tests

The audit's author, who wrote none of these, read each and tried two against broken products.

| Commit | As strict? |
|---|---|
| aecf67e | Yes, as far as was tried. With a scanner that never scans, `test_clients` and `test_api` pass both before and after it. `Room.HeavyStepsBackToBackAreAllHashedIfTheServerAwaitsEach` and `Capture.TrackingResumesAfterAHeavyStep` then wait for a hash that never comes. The audit would have excused it, so it now has `heavy_rooms_hash_nine_steps_in_ten` |
| cbdec54 | Yes: it finds the same processes |
| 26eb193 | Yes: the same assertions, and one more mark that the search must leave out |
| f4c5fd3 | Yes: it still wants exactly one recording |
| a15b124 | **Not quite.** Its tests shrink their world to what the code under test can track, so they no longer noticed costs that were reckoned three or four times too high. d7a19f3 added a test that does. A fault that is *timed* three times too high still passes all of `world_test` |

## The runs at d64ca35

Each ran once, against 58 checks. The local ones had `--isolate` and a 32-core computer, and the upkeep runs start on 9acff06.

| Run | Seed | Load average | Re-runs | Marks | Mismatches | Marks lost | Steps over 2 ms: light; 40 MB | Verdict |
|---|---|---|---|---|---|---|---|---|
| Long | 1 | 1 to 15 | 33,370 | 4,931 | 0 | 0 | 0 of 85,026; 0 of 3,600 | Passed |
| Upkeep | 1 | 7 to 17 | 18,485 | 4,904 | 0 | 0 | 0 of 26,757 | Passed |
| Upkeep | 2 | 5 to 18 | 17,363 | 4,632 | 0 | 0 | 0 of 29,925 | Failed: finding 22, in a room of 9acff06 |
| Long, on separate machines | 1 | | 18,546 | 4,266 | 0 | 0 | 0 of 82,676; 0 of 3,600 | Passed |

In the failed run, a 12 MB room that began 9 s before its machine's upgrade, and so kept the uplink of 9acff06, dropped one checkpoint
from its full buffer and none of its 290 screenshots. That breaks both checks of the order of dropping, which do not excuse 9acff06 this.
No room of d64ca35 dropped a checkpoint from a full buffer in any of the four runs, so they say little about that fix.

The rooms that fill the disks are unpaced, and their steps are not judged. One took 4.2 ms of CPU in the local long run, at step 1 of a 16 MB world.

The separate machines were 14 virtual ones with four AMD EPYC cores each and Linux 7.3, two of them spares. Their owner cut their
power, partitioned them, destroyed two and started the spares. The power loss of all six recorders took 5.7 s, so the steps after it
came 3.3 s behind the schedule. Late in the run the median machine used 35% of its cores, so this says nothing of the 2 ms on the busy
one-core machines of the earlier runs. 394 of 4,610 presses were refused as "share full", none with the shares under 80%.

## The runs at b7341d8

These were made in the same way, before findings 22 and 23 were fixed.

| Run | Seed | Load average | Re-runs | Marks | Mismatches | Marks lost | Steps over 2 ms: light; 40 MB | Verdict |
|---|---|---|---|---|---|---|---|---|
| Long | 1 | 9 to 21 | 31,713 | 4,894 | 0 | 0 | 0 of 84,365; 0 of 3,600 | Passed |
| Upkeep | 1 | 9 to 29 | 17,059 | 4,797 | 0 | 0 | 2 of 29,482 | Failed: findings 4, 22 and 23, and 17 in 9acff06's `batch` |
| Upkeep | 2 | 5 to 16 | 18,901 | 4,946 | 0 | 0 | 0 of 31,068 | Passed |
| Long, on separate machines | 1 | | 20,383 | 4,427 | 0 | 0 | 0 of 83,696; 0 of 3,600 | Passed |

The two slow steps took 2.45 and 2.04 ms, all of it CPU time, on two machines and 11 s apart. One check was corrected
after that run ([below](#the-audits-own-mistakes)). Judged again, its record still fails on findings 4, 22 and 23.

On the separate machines, each fault came within 0.6 s of the schedule, and the median machine used 31% of its cores.
328 of 4,704 presses were refused as "share full", none with the shares under 80%.

## Earlier runs

These had 12 machines on one shared 32-core computer, for 240 s. The load average was 30 to 130, but 5 to 10 at b3f8ce3
and about 25 at 129a914.

| Commit | Seed | `--isolate` | Re-runs | Marks | Mismatches | Marks lost | Steps over 2 ms | Verdict |
|---|---|---|---|---|---|---|---|---|
| Before 6cdefd3 | 1 | No | 14,404 | 3,683 | 0 | 0 | 0 of 82,152 | Failed: finding 1 |
| bf6ad35 | 2 | No | 16,410 | 4,988 | 0 | 0 | 1 of 84,263 | Failed: finding 4 |
| Before 73fb342 | 1 | Yes | 10,713 | 4,562 | 0 | 0 | 0 of 81,800 | Passed |
| 0725a46 | 1 | Yes | 11,732 | 4,686 | 0 | 0 | 4 of 82,262 | Failed: finding 4 |
| Before 028a417 | 1 | Yes | 15,564 | 4,672 | 0 | 0 | 0 of 82,357 | Passed |
| b3f8ce3 | 1 | Yes | 21,574 | 4,890 | 0 | 0 | 0 of 83,609 | Passed |
| ee67cee | 1 | Yes | 21,758 | 4,979 | 0 | 0 | 0 of 84,250 | Passed |
| f0a7ae5 | 1 | Yes | 16,223 | 4,605 | 0 | 0 | 1 of 82,498 | Failed: findings 4 and 11 |
| ea57b4f | 1 | Yes | 20,810 | 4,873 | 0 | 0 | 0 of 83,725 | Passed |
| ea57b4f | 7351 | Yes | 18,760 | 4,660 | 0 | 0 | 0 of 84,491 | Passed |
| **129a914** | 1 | Yes | 23,154 | 4,989 | 0 | 0 | 0 of 84,284 | Passed |

The first four did not re-run each mark before its release, so "0 lost" is weaker in them (see below).
At b3f8ce3, which was run once, 1,128 more re-runs did not finish: 173 were refused and 955 could not run.
None of them broke a check.
The two at ea57b4f ran side by side, once, beside the simulation's seeds 0 to 9,999. Of those, 9,999 passed and seed 4684
failed (finding 13). The one at 129a914 ran once, on 14 cores, with the same seeds on the other 18. All 10,000 passed.
One more run was void, because the programs were relinked under it. It too had a slow step, of 4.7 ms.

Apart from these, two rooms of 64 players played for ten minutes with every server frozen, and one's uplink was
killed half way. All 42 presses were saved afterwards, and both sessions re-ran from step 0 with no gap.

### With access, limits, proofs and heavy rooms

Since b289280 the audit has 17 more checks, and recorders' machines re-run marks too. These ran with `--isolate`, seed 1.

| Programs | Load average | Re-runs | Marks | Mismatches | Marks lost | Steps over 2 ms: light; 40 MB | Verdict |
|---|---|---|---|---|---|---|---|
| 9acff06 | 25 to 200 | 27,866 | 4,842 | 0 | 0 | 0 of 83,304; 0 of 3,600 | Failed: finding 15 |
| 0ed5362, one core to a machine | 23 to 80 | 15,132 | 3,746 | 0 | 0 | 0 of 80,613; 0 of 3,600 | Failed: finding 17 |
| c8eb7fe | 43 to 60 | 22,058 | 4,356 | 0 | 0 | 2 of 82,162; 1 of 3,600 | Failed: findings 4 and 11 |

In the second, each machine was pinned to a core, the destroyed ones' records were left out, and their replacements had new
names. Recorders' machines made 4,151 of its re-runs. In each run, 700 to 830 tries with a revoked token and as many with an unfit one
were turned away, and 688 to 1,605 verdicts of `prove` and `batch` were right.

### On separate machines

| Commit | Seed | Re-runs | Marks | Mismatches | Marks lost | Steps over 2 ms | Verdict |
|---|---|---|---|---|---|---|---|
| 78055cb | 1 | 11,470 | 4,264 | 0 | 0 | 10 of 82,325 | Failed: findings 4 and 8 |
| 1e9282a | 1 | 8,319 | 3,315 | 0 | 0 | 4 of 79,381 | Failed: findings 4 and 12 |
| ea57b4f | 1 | 8,191 | 3,470 | 0 | 0 | 4 of 78,982 | Failed: findings 4 and 12 |
| **ea57b4f**, with the audit of d18f19d | 1 | 9,214 | 3,459 | 0 | 0 | 4 of 80,294 | Failed: finding 4 |

These were 12 virtual machines, whose owner cut their power, partitioned them and destroyed two. One replacement
came up at about 235 to 241 s and the other never did, so the last third of each run had four recorders. All but the first
finished fewer than 10,000 re-runs, and released marks so slowly that about 1,000 presses were refused as "share full".
`judge` has enforced the 10,000 only since cd1fabd. The fourth was judged with the checks of 129a914. Its slow steps took
2.1 to 4.5 ms, each with under 0.6 ms of CPU. Neither this run nor the upkeep run was repeated on the programs of 129a914.

### The upkeep run

More faults did not fit into the long run's four minutes, so they have a schedule of their own, which starts on
the programs of 44589cb (0.1.0). These runs were on the shared computer, with `--isolate`.

| Commit | Seed | Re-runs | Marks | Mismatches | Marks lost | Released marks seen again | Verdict |
|---|---|---|---|---|---|---|---|
| a206c9d | 1 | 14,811 | 4,882 | 0 | 0 | 0 | Failed: finding 7, and three of the audit's own mistakes |
| 44589cb alone | 1 | 13,918 | 4,638 | 0 | 0 | In 25 of 1,460 lists; 1 of 1,395 re-ran | Failed: findings 6 and 7 |
| f0a7ae5 | 1 | 12,698 | 4,559 | 0 | 0 | 0 | Failed: findings 8 and 10, and a mistake of the audit's |
| **ea57b4f** | 1 | 12,753 | 4,799 | 0 | 0 | 0 | Failed: finding 4, 1 step of 29,929 (2.06 ms) |
| **ea57b4f** | 7351 | 12,263 | 4,579 | 0 | 0 | 0 | Failed: finding 4, 1 step of 32,600 (2.24 ms) |

These start on the programs of 9acff06, and have the newer checks:

| Commit | Load average | Re-runs | Marks | Mismatches | Marks lost | Verdict |
|---|---|---|---|---|---|---|
| cbc196e | 52 to 57 | 19,055 | 4,894 | 0 | 0 | Failed: findings 8, 15, 17 and 18, and a mistake of the audit's |
| 44f0e05 | 29 to 72 | 13,285 | 3,981 | 0 | 0 | Failed: finding 19; 8, 15 and three skipped checkpoints in 9acff06's programs; too busy to make an edit |
| **885b556** | 11 to 67 | 16,262 | 4,629 | 0 | 0 | Failed: finding 4, 1 step of 32,728 (2.17 ms of CPU); 15 in 9acff06's gateway |

A time limit stopped seed 1 at ea57b4f while it was clearing up, so its complete record was judged afterwards.

An earlier run ended at 156 s on a mistake in an `nft` rule. Its shares were full by then, so the budget went from
250 to 400 MB and the rooms from three to two, beside the long one. They still fill, from about 175 s.

### Runs whose records are lost

Only their verdicts were kept. None had a mismatch or a lost mark.

| Run | Commit | Seed | Verdict |
|---|---|---|---|
| Long | 8c9c11c | 1 | Failed: finding 4, 1 step of 80,704 (3.8 ms of CPU), at a load average of 83 to 161 |
| Long | b4e325f | 2 | Passed |
| Upkeep | b4e325f | 1 | Passed |
| Upkeep | b4e325f | 2 | Failed: finding 22 |

## Findings

| | What was seen | State |
|---|---|---|
| 1 | Two of six recorders were destroyed and replaced by empty ones. Repair had taken the other four to 110% of their shares, and nothing moved marks off them, so F8 was refused 490 times as "share full" at 74 to 78%. Adding two recorders to four full ones did the same at 67%, for as long as it was watched | Fixed in 2ee29a5 |
| 2 | Steps past the end of a session's log were called a gap | Fixed in 2ee9619 |
| 3 | With its recorders down, a held mark's build was said to be "no longer stored" | Fixed in 2e19180 |
| 4 | On an oversubscribed computer, about one step in 100,000 takes 3 to 7 ms. Most of those that were timed in parts were blocked, with under 0.3 ms of CPU | **Open**. From d7a19f3 to c5cab4f all 29 were CPU time, of up to 11.4 ms, and 21 were on separate machines that were about a third busy |
| 5 | Restarted gateways that heard only two new, empty recorders said "there is no mark" while its holders were down | Fixed in 7945812, which the simulation found first |
| 6 | Empty gateways that heard only a recorder that had missed 40 releases listed those marks, and opened one. 0.1.0 documents this | Fixed in 93a916a, before the audit looked for it |
| 7 | Behind a slow link, an uplink dropped five checkpoints from its full buffer, and no screenshot | Fixed in b124460 |
| 8 | With four recorders left, two at 109% of their shares and two just wiped, 54 presses in 2 s were refused as "share full" while the shares together were under 80% full. No three machines had room, so rule 13 held. The upkeep run has met it too | **Open** in part. The cause that the upkeep run met at cbc196e, a machine with two recorders, is fixed in 550a4e1. Not seen at 885b556 |
| 9 | Steps that were evicted, or that have not arrived in a room's first second, can be refused as "a gap". While every sync fails, a recorder can log that its budget is full | Fixed in 5e21193 and ec0ab4f. No check reads those words |
| 10 | As six recorders came back to an empty gateway, one list left out 409 held marks and said that no recorder was silent | Fixed in eb8f3ff and d0f8e85 |
| 11 | While one recorder was down, 10 of 129 presses took 1.0 to 1.6 s, all in one stretch in which every holder was slow. A second audit shared the disk. On separate machines none of 137 was slow | **Open**, cause not shown. At c8eb7fe 1 of 139 took 1.01 s, again while every holder was slow |
| 12 | On four recorders with shares 97% full or more, the count of short marks fell from about 900 to about 10 within 25 s of the loss, but not to zero within 60 s. Most that were sampled had three holders, and the ids changed | Explained, and fixed in 3db81dc: a follow-up hold that was still being made counted as short |
| 13 | In the simulation, seed 4684 at ea57b4f: a new gateway showed a released mark | Fixed in 129a914. Seeds 0 to 9,999 pass there |
| 14 | Minutes after they were saved on nearly full shares, 118 of 664 marks took 0.5 to 5.7 s to re-run. Many took 2 ms for each step before the window, which is the wait for a late shortcut | Fixed in 77f61b9. No check limits this |
| 15 | A search of exactly 4 KiB was refused | Fixed in 8a47413 |
| 16 | `clients` left out the tester at a step in which it had no frame or action. Seen by hand | Fixed in 6302754 |
| 17 | Just after a gateway restarted, `batch --workers` said that no worker was up and exited 2, which `git bisect` takes for a bad commit | Fixed in e866c28 |
| 18 | During a drain, the same old sessions were copied to a full recorder and evicted, up to ten times each | Fixed in 04d3ab1. At 885b556 the most was three times. No check limits this |
| 19 | Wiped gateways heard only a recorder that had missed a revocation. The token then released a pending mark, by a tombstone on that one recorder | **Open**. guarantees.md allows the token in |
| 20 | If `tickrec` is replaced in place under a room of 9acff06 whose uplink then dies, the room logs why, plays on and records nothing. Seen by hand | **Open**. The changelog says to install at a new path |
| 21 | In the short run, a server that had just started gave `/metrics` to a revoked token | Fixed in af3e8a2 |
| 22 | A 12 MB room with many presses pending dropped checkpoints from its full buffer, and no screenshot: at b4e325f a room of 9acff06 while one recorder was up, and at b7341d8 one of that commit, once, on full shares | Fixed in befccdb. Rooms of 9acff06 still have it, and one failed an upkeep run at d64ca35. See below |
| 23 | A gateway that was deaf for 4 s listed a mark released meanwhile, once, 0.3 s after it could hear again. It said that five recorders were silent | Fixed in 1ab6ca8. Not seen in the two upkeep runs at d64ca35 |
| 24 | A 40 MB room that sweeps through 244 pages a step is tracked in part, which capture.md says only of scattered writes. While the sweep is in that part a step takes about 1.1 ms, and 0.3 ms elsewhere. From d64ca35 to d7a19f3 its p99 went from 0.33 to 1.20 ms locally, and from 0.75 to 1.32 ms on separate machines, where two steps passed 2 ms | Fixed in 2618b84. Not seen at 1025296 or 8a8296c |

For finding 4, 30 recorded rooms ran beside 30 unrecorded ones: 2 of 210,000 recorded steps were blocked for
over 2 ms, and 0 of 210,000 unrecorded. That is too few to be sure that recording is the cause. In one audit,
three rooms on different machines stalled within 3 s, which suggests a cause in the kernel. Page migration was
the first guess, but a later run had 2 million pages migrated and no slow step. The later passes fix nothing.
On separate machines the ten slow steps took 2.2 to 5.9 ms, each with under 0.4 ms of CPU. There was no unrecorded
control, so the machines' hosts may be the cause. But four steps at f0a7ae5 and ea57b4f were not blocked at all, and took 2.06
to 3.4 ms of CPU.
With the world in private memory (67b22bc), two steps at c8eb7fe were still blocked, for 2.5 and 3.4 ms. They were on two
machines 0.13 s apart, just as the audit remounted a third's disk.

For finding 12, the fourth run on separate machines is the first there whose record has the ids. About 950 marks were short
11 s after the loss. From 24 s, every acknowledged mark had three holders, and from 31 to 36 s none that the check covers was short.
The count also reached zero, at 35 s, so the old check would have passed too: this run does not show that the count
caused the two failures. From 36 to 60 s, six marks turned short again, for up to 20 s each, with three holders throughout.
All six were saved in the 3 s after the loss. That fits follow-up holds, but the record does not show the cause.

For finding 22, one recorder is enough for a screenshot, but a pending press keeps its shortcut until three hold it, so the
checkpoints' buffer could fill while no screenshot waited to be dropped. The failed run fits that, with all 300 screenshots stored.
To show it, the same room was pressed 40 times in 24 s, with two of three recorders killed. By the last press it had reported
10 checkpoints and no screenshot dropped at b7341d8, and 2 checkpoints and 10 screenshots at d64ca35. The totals were 26 and 1,
and 14 and 22. A drop has no time, so neither this nor the audit shows which came first.

That fix changed three tests of the uplink. Each still fails if the rule in its name is taken out of `retention.cpp`. But no test of the uplink
then noticed screenshots being kept while log was dropped, so 4016c02 added one.

## Can it fail?

`python3 tests/audit forge` gives each check a forged record. The short run was also given the five broken
products of `tests/broken`.

| Bug | Caught by |
|---|---|
| Drops an action; misses a written page | `reruns_equal_the_live_room`: 111 of 171, and 127 of 229 |
| Skips the gap check | `reruns_across_a_gap_are_refused`: 22 of 23 |
| Reports the wrong step | `patches_are_reported_at_their_first_step`: 6 of 9 |
| Acknowledges before syncing | **Not at first.** A power loss takes only the last second's marks, and the audit released them before it opened them again. It now re-runs each mark before its release, and keeps any that fails. With `--isolate`, both of two runs then had marks that no longer opened |

Of the checks in `upkeep_checks.py`, four have failed on real programs, with findings 6, 10 and 11. The others have been
shown to catch only forged records. So have the 17 newer ones, but for those behind findings 4, 15, 17, 18 and 21.

## The audit's own mistakes

- It first counted any dropped checkpoint as "dropped before screenshots". All 19 cases were in rooms whose
  uplink the audit had frozen. Those rooms are now left out, and no others.
- It later counted the checkpoints that a 12 MB room with 7 s rounds forgets early, on an idle cluster too, because
  its past does not fit in capture's memory. No screenshot is dropped first there, and dropping one would free nothing.
  Only that cause is now left out, and only in rooms whose flags pass the documented cap.
- The upkeep run first wanted a hash for the step in which a game crashed, a released mark's session from gateways
  that had been wiped, and a crash mark while the shares were full. It then judged "full" by a status that no gateway
  was up to give.
- It judged repair by the count of short marks, which takes in new marks whose follow-up holds are on their way. Since d18f19d
  it decides by id. Only the run at 129a914 and the fourth on separate machines were judged so: the other records lack the ids.
  In those, some marks from before the loss were seen to turn short again, so finding 12 may be more than this mistake.
  The new check at first passed a later mark that was missing from the list. Since 121d022 it does not, and a forged record shows it.
- `ip netns exec` copies the mounts, which kept a shut-down file system alive through its remount, so no
  recorder came back. `nsenter` does not. That accident is what showed finding 5.
- A room stopped printing a field, and the check of the 2 ms silently looked at nothing. It was noticed
  because a long run fails if any check meets no case.
- An expired token was shown to a gateway whose calendar is half a day behind. It rightly took it, and the token released
  marks and drained recorders, so that upkeep run was void.
- It took a crash's hold that was listed, and then refused and withdrawn, for a mark that would not re-run.
- It wanted history evicted oldest first even when repair had brought it late. Such sessions are now left out, which leaves 25 to 55
  evictions to judge in a long run.
- After finding 23, df1345c excused a gateway that had been deaf to a release. That made the check less strict, so c4d6a99 took it
  out again. No verdict here rests on it.
- `questions_about_a_held_mark_are_answered` did not excuse 9acff06 its finding 17, as the other checks of `batch` do.
- It took a killed process for gone once its first thread was, and a long run stopped when a recorder's disk was still busy at a power loss. The record does not show who held
  the disk. But a process with threads outlived that wait in 10 of 10 tries, and in none since 2471bb9.

## What it no longer checks

- Until 0ed5362, the upkeep run restarted an old room's uplink as the new version. The two no longer share a link (finding 20).
- Faults that the released programs are known to have (8, 15 and 17) are judged only on today's.
