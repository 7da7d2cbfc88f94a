# The audit

The simulation and the load driver were written alongside the product, and could share its blind spots.
[tests/audit](../tests/audit/README.md) was written from the requirements, the docs and `--help` alone. It drives
only programs that a user has, and judges afterwards, so a record can be judged again by a better check.

It began as the long run, and gained a run each time that promises were left out:

| Run | What the audit had missed |
|---|---|
| Upkeep | Upgrades, drains and half-alive machines did not fit into the long run's four minutes |
| Outage | It excused every failure while the gateways were down, and six recorders are too few to have registrars |
| Engines | No game had jobs, files or a growing world. The page and the doctor were left to their authors' tests, and a stopped cluster was upgraded only by hand |

## The last runs

They ran once on 38f6bc0, with seed 1 and 32 cores. `forge` caught all 196 forged records. None had a wrong hash, a wrong verdict or a lost mark.
**One of the four failed.** This commit was not audited on separate machines.

| Run | Re-runs | Compared with the live room | Slow steps | Result |
|---|--:|--:|--:|---|
| Long | 24,499 | 23,808 | 0 of 87,841 | Passed |
| Upkeep | 17,623 | 16,967 | 0 of 34,959 | Passed |
| Outage | 18,654 | 18,225 | 0 of 49,524 | Failed on finding 29: 120 of Brawl's 2,700 steps were 2 ms slower, and 33 faster. The p99 was 3.2 ms |
| Engines | 8,341 | 8,307 | 0 of 13,826 | Passed |

Finding 49 and the audit's mistake on fcca743 did not recur, but neither has been fixed.

### On fcca743

They ran once, with seed 1 and 30 cores. `forge` caught all 196 forged records. None had a wrong hash or a lost mark.
**Two of the four failed.** This commit was not audited on separate machines.

| Run | Load | Re-runs | Marks | Slow steps | Result |
|---|---|--:|--:|--:|---|
| Long | 2 to 27 | 24,346 | 4,711 | 0 of 88,576 | Passed |
| Upkeep | 17 to 52 | 18,622 | 4,746 | 0 of 29,123 | Failed on finding 49: an expired token re-ran a mark, in 1 of 746 visits |
| Outage | 17 to 52 | 18,863 | 6,045 | 0 of 49,058 | Failed on finding 29: 136 of Brawl's 2,700 steps were 2 ms slower, and 49 faster. The p99 was 3.2 ms. Also on a mistake of the audit's |
| Engines | 17 to 43 | 7,174 | 2,083 | 0 of 13,739 | Passed |

| The product's promise | Cases | Broken |
|---|---|--:|
| A mark re-runs to the live room's hashes, with its actions in order | 67,210 re-runs compared, and 62,688 held to what was acknowledged | 0 |
| A re-run across a gap is refused | 131 | 0 |
| A mark is not evicted | 1,364 held to the end. The others re-ran just before their release | 0 |
| A full share refuses clearly | 638 | 0 |
| Recording adds at most 2 ms | 180,496 light steps, 29 heavy rooms and 3 playtests | Brawl's playtest |
| Screenshots are dropped first, and that is reported | 56 rooms and 642 testers | 0 |
| A patch is reported at its first step | 2,809 | 1 by the check, which is wrong there |

That patch changed nothing, and was tried on the mark of a game's own crash. It crashed in the same step, and the verdict was `crashed`, as the manual says
and as a95e6c1 gives. The audit wanted `identical`, and `marks_rerun_with_every_gateway_down` failed on the same re-run. Neither check has been corrected yet.

### On 2fe50b2

They ran beside other test runs, and none had a wrong hash or a lost mark. **Two of the four failed.**

| Run | Re-runs | Result |
|---|--:|---|
| Long | 22,367 | Passed |
| Upkeep | 20,561 | Passed, after a void attempt |
| Outage | 18,986 | Failed on finding 29: 143 of Brawl's 2,700 steps were 2 ms slower, and 31 faster. The p99 was 2.9 ms |
| Engines | 7,550 | Failed on finding 46: one of 1,075 patches was `inconclusive`, and not `differs` |

The void attempt had no `libfaketime`, so two recorders and a gateway never started. On four machines, it broke three checks:

- 60 of 193 presses took over a second, some of them 8 s, while one recorder was failing. For 43 a second was being drained, which left two. The other 17 are not explained.
- 8 of 426 refusals came at 79% of the shares. Those that we read found room on only two machines, as in finding 8.
- One of 61 crashes and hangs left no mark: finding 48.

### On 0699f3b

Each ran once, beside a full test run, and `forge` caught all 169 forged records. None lost a mark or gave a wrong answer.
**Three of the five failed on the 2 ms.**

| Run | Re-runs | Result |
|---|--:|---|
| Long | 13,768 | Failed on finding 4: 5 of 85,145 steps were over 2 ms, the worst 6.4 ms. 3 of 28 heavy rooms had more slow steps than unrecorded |
| Upkeep | 12,329 | Passed |
| Outage | 14,150 | Failed on finding 29: 620 of Brawl's 2,700 steps were 2 ms slower, and 322 faster. The p99 was 7.7 ms |
| Engines | 5,479 | Passed |
| Long, on 14 separate machines | 10,446 | Failed on finding 4: 1 of 84,746 steps took 2.28 ms |

### On d2b6119

Each ran once, with seed 1 and 32 cores, and `forge` caught all 169 forged records. None had a wrong hash, a wrong verdict or a lost mark.
**All four failed on the 2 ms**, and on nothing else. This commit was not audited on separate machines.

| Run | Load | Re-runs | Marks | Slow steps | Failed on findings |
|---|---|--:|--:|--:|---|
| Long | 2 to 23 | 16,239 | 3,576 | 2 of 86,053 | 4: 2.6 and 8.2 ms |
| Upkeep | 8 to 73 | 12,930 | 3,716 | 1 of 35,524 | 4: 2.3 ms |
| Outage | 8 to 73 | 14,584 | 5,884 | 0 of 47,269 | 29 |
| Engines | 8 to 28 | 5,415 | 1,631 | 1 of 13,716 | 4: 2.5 ms |

The four slow steps were all CPU time. Findings 42 to 45 did not recur, but each was rare, so that shows no fix.

### On 7733f80

Each ran once, with seed 1, and `forge` caught all 169 forged records. **Only the local long run passed.** No run had a wrong hash or a
wrong verdict on a patch, or lost an acknowledged mark's data. But one crash mark did not re-run (finding 42).

The local runs had 22 cores, shared with a build, and took 13 minutes. Upkeep and outage ran side by side. The separate machines were 14 with two cores each,
two of them spares. Their faults came within 0.5 s of the schedule, and the median one was 44% busy.

| Run | Load | Re-runs | Marks | Slow steps | Failed on findings |
|---|---|--:|--:|--:|---|
| Long | 31 to 48 | 14,329 | 3,635 | 0 of 85,660 | |
| Upkeep | 46 to 111 | 9,764 | 3,108 | 0 of 27,704 | 43 and 44, and it was too busy to make an edit |
| Outage | 46 to 111 | 13,287 | 5,758 | 0 of 46,398 | 29 and 45, and a mistake of the audit's |
| Engines | 43 to 57 | 5,451 | 1,694 | 0 of 13,655 | 42 |
| Long, on separate machines | | 10,557 | 3,015 | 3 of 83,529 | 4: 2.2, 4.6 and 8.6 ms, all of it CPU time |

The engines run held 26,379 cases of its game's log to the model, and judged 712 values or histories, 638 patches and 99 diagnoses. All 44 answers about what
a95e6c1 stored, and all 66 about its manual, were unchanged but for what the changelog lists.

The busy engineers spent their time on new marks. So the five runs have only 180 patches of the other games, where 1061b34's three had 896.

Trials on the way to this commit, at loads of 60 to 150, gave findings 36 to 41. Six were of the engines run, and one each of the others.

## Earlier runs

None had a wrong hash, a wrong verdict or a lost mark. Each ran once, and most with seed 1. Local runs had 12 machines on one 32-core
computer, all but the first two with `--isolate`. Where its load was over 30, they say little about time. "Separate" is the long run on virtual machines of one to four
cores, whose owner cut their power, partitioned them and destroyed two. Slow steps are those over 2 ms, in light rooms and in marked 40 MB ones.

| Product | Run | Load | Re-runs | Marks | Slow steps | Failed on findings |
|---|---|---|--:|--:|--:|---|
| Up to 129a914 | Long, 11 times | 5 to 130 | 10,713 to 23,154 | 3,683 to 4,989 | 6 of 916,000 | 1, 4 and 11; seven passed |
| | Separate, 4 times | | 8,191 to 11,470 | 3,315 to 4,264 | 22 of 321,000 | 4, 8 and 12 |
| | Upkeep, 5 times | | 12,263 to 14,811 | 4,559 to 4,882 | | 4, 6, 7, 8 and 10 |
| 9acff06 to c8eb7fe | Long, 3 times | 23 to 200 | 15,132 to 27,866 | 3,746 to 4,842 | 2 of 246,000 | 4, 11, 15 and 17 |
| cbc196e to 885b556 | Upkeep, 3 times | 11 to 72 | 13,285 to 19,055 | 3,981 to 4,894 | | 4, 8, 15, 17, 18 and 19 |
| 8c9c11c, b4e325f | Long and upkeep, twice each. Only the verdicts were kept | | | | | 4 and 22; two passed |
| b7341d8 | Long | 9 to 21 | 31,713 | 4,894 | 0 of 84,365 | |
| | Upkeep, seeds 1 and 2 | 5 to 29 | 35,960 | 9,743 | 2 of 60,550 | 4, 17, 22 and 23; seed 2 passed |
| | Separate | | 20,383 | 4,427 | 0 of 83,696 | |
| d64ca35 | Long | 1 to 15 | 33,370 | 4,931 | 0 of 85,026 | |
| | Upkeep, seeds 1 and 2 | 5 to 18 | 35,848 | 9,536 | 0 of 56,682 | 22, in a room of 9acff06; seed 1 passed |
| | Separate | | 18,546 | 4,266 | 0 of 82,676 | |
| d7a19f3 | Long | 3 to 15 | 28,908 | 4,626 | 1 of 86,020 | 4 |
| | Upkeep | 5 to 17 | 17,378 | 4,706 | 0 of 24,924 | |
| | Separate | | 18,796 | 4,297 | 3 of 85,572 | 4 and 24 |
| 1025296 | Long | 1 to 18 | 29,967 | 4,683 | 0 of 86,763 | |
| | Upkeep | 5 to 18 | 18,297 | 4,775 | 0 of 28,131 | |
| | Separate | | 17,291 | 4,040 | 3 of 85,916 | 4 |
| 8a8296c | Long | 2 to 15 | 29,913 | 4,489 | 2 of 86,772 | 4 |
| | Upkeep | 4 to 19 | 17,954 | 4,689 | 0 of 25,124 | |
| | Separate | | 17,910 | 3,831 | 9 of 85,188 | 4 |
| c5cab4f | Long, stopped at 94 s by a mistake of the audit's | 1 to 16 | 11,033 | 1,907 | 1 of 34,229 | 4 |
| | Long | 1 to 20 | 27,036 | 4,956 | 3 of 90,355 | 4 |
| | Upkeep | 6 to 15 | 17,602 | 4,657 | 0 of 23,288 | |
| | Separate | | 17,318 | 3,829 | 2 of 88,381 | 4 |
| 0f78d93 | Upkeep | 40 | 16,724 | 4,478 | | 28 |
| | Outage | 40 | 19,676 | 6,043 | | 26, 27 and 29 |
| d3ce2fa | Long | | 15,623 | 3,761 | | |
| | Upkeep | 55 | 11,567 | 3,227 | | 28 |
| | Outage | 55 | 14,984 | 5,846 | | 26, 29 and 32 |
| ee2ecf1 | Separate | | 11,132 | 3,213 | 1 of 83,405 | 4 |
| | Outage, on separate machines | | 14,633 | 5,877 | 10 of 47,550 | 4 and 29 |
| b4ff612 | Long | | 12,114 | 3,190 | 1 of 84,442 | 4 |
| | Upkeep | 130 | 6,733 | 2,182 | | Three rooms skipped shortcuts; two checks met no case |
| | Outage | 130 | 12,338 | 5,368 | | 4, 29, 30 and 32, and slow presses |
| 7d2d9b0 | Long | 80 to 196 | 10,234 | 2,890 | 2 of 82,713 | 4 |
| | Upkeep | 80 to 158 | 10,971 | 3,258 | | |
| | Outage | 80 to 158 | 14,419 | 5,651 | | 29, 31 and 32 |
| 1061b34 | Long | 3 to 27 | 18,319 | 3,897 | 1 of 85,892 | 4 |
| | Upkeep | 18 to 61 | 16,693 | 4,651 | | 33, 34 and 35 |
| | Outage | 18 to 61 | 16,919 | 5,948 | 0 of 48,402 | 29 |

Two trials of new checks on d517fa4, at loads of 60 to 107, both failed: engines on finding 47, and outage on finding 29 and on slow presses, much as in finding 32. The p99 of a press
was 20 ms before the storm and 277 ms after it, while the control's doubled.

The first four long runs did not re-run a mark before its release, so "none lost" is weaker in them. Three of the first four on separate machines
finished under 10,000 re-runs. Two more runs were void, and a third ended early: programs were relinked under one, and the audit broke the others.

Two trials were made apart from these:

- **Ten minutes cut off.** Two rooms of 64 players played on with every server frozen, and one's uplink was killed half way. All 42 presses were saved
  afterwards, and both sessions re-ran from step 0 with no gap.
- **Age.** Three recorders and three gateways of d3ce2fa saved and released 50 marks a second. A gateway's heap was 49, 84, 84 and 98 MB after 6, 12, 27 and 39 minutes,
  and a recorder's 14, 22, 23 and 27 MB. So it levels off once tombstones leave memory, and then creeps. The cause is not known: sessions accumulated too.

## Findings

| | What was seen | State |
|---|---|---|
| 1 | Two of six recorders were destroyed and replaced by empty ones. Repair had taken the other four to 110% of their shares, and nothing moved marks off them, so F8 was refused 490 times as "share full" at 74 to 78%. Adding two recorders to four full ones did the same at 67%, for as long as it was watched | Fixed in 2ee29a5 |
| 2 | Steps past the end of a session's log were called a gap | Fixed in 2ee9619 |
| 3 | With its recorders down, a held mark's build was said to be "no longer stored" | Fixed in 2e19180 |
| 4 | About one step in 100,000 takes 2 to 11 ms | **Open**: see [below](#the-slow-steps) |
| 5 | Restarted gateways that heard only two new, empty recorders said "there is no mark" while its holders were down | Fixed in 7945812, which the simulation found first |
| 6 | Empty gateways that heard only a recorder that had missed 40 releases listed those marks, and opened one. 0.1.0 documents this | Fixed in 93a916a, before the audit looked for it |
| 7 | Behind a slow link, an uplink dropped five checkpoints from its full buffer, and no screenshot | Fixed in b124460 |
| 8 | With four recorders left, two at 109% of their shares and two just wiped, 54 presses in 2 s were refused as "share full" while the shares together were under 80% full. No three machines had room, so rule 13 held. The upkeep run has met it too | **Open** in part. The cause that the upkeep run met at cbc196e, a machine with two recorders, is fixed in 550a4e1. Not seen at 885b556 |
| 9 | Steps that were evicted, or that have not arrived in a room's first second, can be refused as "a gap". While every sync fails, a recorder can log that its budget is full | Fixed in 5e21193 and ec0ab4f. No check reads those words |
| 10 | As six recorders came back to an empty gateway, one list left out 409 held marks and said that no recorder was silent | Fixed in eb8f3ff and d0f8e85 |
| 11 | While one recorder was down, 10 of 129 presses took 1.0 to 1.6 s, all in one stretch in which every holder was slow. A second audit shared the disk. On separate machines none of 137 was slow | **Open**, cause not shown. At c8eb7fe 1 of 139 took 1.01 s, again while every holder was slow. At de0771a and a load of 125, presses took up to 21 s in one such stretch |
| 12 | On four recorders with shares 97% full or more, the count of short marks fell from about 900 to about 10 within 25 s of the loss, but not to zero within 60 s. Most that were sampled had three holders, and the ids changed | Explained, and fixed in 3db81dc: a follow-up hold that was still being made counted as short |
| 13 | In the simulation, seed 4684 at ea57b4f: a new gateway showed a released mark | Fixed in 129a914. Seeds 0 to 9,999 pass there |
| 14 | Minutes after they were saved on nearly full shares, 118 of 664 marks took 0.5 to 5.7 s to re-run. Many took 2 ms for each step before the window, which is the wait for a late shortcut | Fixed in 77f61b9. No check limits this |
| 15 | A search of exactly 4 KiB was refused | Fixed in 8a47413 |
| 16 | `clients` left out the tester at a step in which it had no frame or action. Seen by hand | Fixed in 6302754 |
| 17 | Just after a gateway restarted, `batch --workers` said that no worker was up and exited 2, which `git bisect` takes for a bad commit | Fixed in e866c28 |
| 18 | During a drain, the same old sessions were copied to a full recorder and evicted, up to ten times each | Fixed in 04d3ab1. At 885b556 the most was three times. No check limits this |
| 19 | Wiped gateways heard only a recorder that had missed a revocation. The token then released a pending mark, by a tombstone on that one recorder | 6563394 makes such a gateway release nothing. guarantees.md still allows the token in, and the audit does not try that release |
| 20 | If `tickrec` is replaced in place under a room of 9acff06 whose uplink then dies, the room logs why, plays on and records nothing. Seen by hand | **Open**. The changelog says to install at a new path |
| 21 | In the short run, a server that had just started gave `/metrics` to a revoked token | Fixed in af3e8a2 |
| 22 | A 12 MB room with many presses pending dropped checkpoints from its full buffer, and no screenshot. One recorder is enough for a screenshot, but a pending press keeps its shortcut until three hold it | Fixed in befccdb |
| 23 | A gateway that was deaf for 4 s listed a mark released meanwhile, once, 0.3 s after it could hear again. It said that five recorders were silent | Fixed in 1ab6ca8 |
| 24 | A 40 MB room that sweeps through 244 pages a step was tracked in part, as if its writes were scattered. Its p99 went from 0.33 to 1.20 ms, and two steps passed 2 ms | Fixed in 2618b84: 0.46 ms |
| 25 | A holder that was down during a release let the mark re-run, once all its tombstones were silent: 5 times in 1,355 | Fixed in 0f78d93: 0 in 1,376. A release that a holder does not confirm now goes to six machines. **Open** if only three were in reach, and all three then fall silent: that mark opens with a warning, where a95e6c1 refused it and every held one |
| 26 | That fix counted silent recorders, not machines. With two machines of four recorders down, it refused 798 of 2,706 re-runs of held marks | Fixed in 27224a1: 0 of 1,894 on separate machines |
| 27 | A patched re-run of Brawl did not end in 120 s | Fixed in cd0b75d, and not seen since |
| 28 | A frequent presser waited up to 9.9 s, and was told "share full" at 77% | Fixed in part in 1ea6926: see finding 34 |
| 29 | Brawl breaks the 2 ms and leaves steps unhashed. At 1061b34, 832 of 2,700 steps were 2 ms slower than their twin, and 69 faster. 12 were unhashed, which shortened 6 of 18 presses | **Open**. At 7733f80 none is unhashed, but 448 are slower and 239 faster. The median is 0.4 ms and the p99 5.9. At d2b6119, 666 are slower and 266 faster, and the p99 is 6.9. The two synthetic playtests add 0.9 ms or less at p99 |
| 30 | A gateway that restarted in the storm ordered 14 needless copies, of 4,181 marks. It gives a new hold 3 s, and presses took 4.4 s | Fixed in 6563394, and not seen at 2fe50b2. A plain wait of 20 s had lost a mark in `AnOldDiskIsMadeGoodSoon` |
| 31 | With two machines down and no gateway, 5 of 1,002 re-runs were refused, up to 6.5 s after the other recorders restarted. One of those was counted as silent. A survey gives a link that was last silent 160 ms, which may be why | 680f8ab waits longer. 0 of 1,964 at 1061b34, on a calmer computer |
| 32 | After the storm, the median `show` was over 1.25 times as slow, beyond the control's slow-down | **Open**. Seen only on an overloaded computer, where most of the storm's marks were not yet released. Not at 1061b34 |
| 33 | Rebuilt rooms of the synthetic game write log format 2, which a95e6c1 cannot read. During the upgrade, its commands refused 216 re-runs of held marks. Its worker called 5 good marks `failed`, and they stayed so, though they re-run | [Fixed](mixed-versions.md) in 1622f4e and 747abb7. a95e6c1 still refuses a game with files, jobs or growth |
| 34 | With one recorder mute, 6 of a frequent presser's refusals took 1.3 to 3.1 s. Two others took 10 s, and said "share full" at 79% | Fixed in eb2739c: a flooder waits for neither a silent recorder nor repair |
| 35 | During a drain, one recorder evicted a session 45 s out of order: 1 of 350 | Fixed in 1cf920e: the drain brought it older copies, for which it evicted newer history |
| 36 | `doctor --like SESSION`, as the manual has it, never worked on a cluster's session. It asked for options that it does not have | Fixed in 8478144 |
| 37 | `doctor --like MARK` called a sound game unsafe, and said that it crashed, while the recorders lost power: 1 of 6 | Fixed in 8478144: a failed fetch was blamed on the game |
| 38 | Once a patch's new state had to start from step 0, the SDK's own new globals counted too. No rebuilt game could take over a recording of a95e6c1: 23 verdicts changed | Fixed in eaba6b4 |
| 39 | With a Clang build of the audit's game, all 219 patches that differ ended in an error. The control took a text that follows a constant for that constant's end | Fixed in 2442d4c. The audit's runs use only one compiler |
| 40 | 6 s after two wiped machines came back, one press was told "share full" at 75%. An empty recorder gave repair only 5 s | Fixed in 2dc89be |
| 41 | A step that grows the world by 1.6 to 8 MB can be left unhashed: six or seven in a run, at a load of 70 to 100 | Fixed in 0adeaa4. No check limits this |
| 42 | A game that reads files was killed inside a step: 1 of 7 kills. That step's actions were logged, and not yet its readings. Its crash mark and 13 aftermaths end in an error that blames the game, and a worker calls the mark `failed`. In a repeat by hand, `--to` the step before re-runs | Fixed in 47edc4c: the re-run ends a step earlier, and says that it passed the point where the room died. The engines run now causes it: see [below](#a-kill-inside-a-step) |
| 43 | A hang's mark, in a room of a95e6c1, was refused with the shares 89% full. Smaller presses were still saved, so the check did not excuse it | Allowed by the manual |
| 44 | A re-run through the API got a 503 as its worker was stopped for an upgrade: 1 of 38 visits | Fixed in 056b315, and not seen at 2fe50b2 |
| 45 | Two presses with no gateway were slow, both of Brawl. One waited 6.3 s for its holders in the storm. One was refused as "share full" after 10.7 s, when the shares had last been seen 86% full | The refusal is fixed in 6563394. The wait is **open**. Neither was seen at 2fe50b2 |
| 46 | A patched re-run of finding 42's mark is `inconclusive`, even with the recorded library. It says that the patch reads what the room did not, and advises `ASSETS` | Fixed in 5ffd872, and in fcca743 for a patch that differs earlier. There, all 1,014 patches of the engines run were right. So were 14 by hand, and `prove` and `batch`, on rooms killed before and after their reads. A patch that reads a new file is still `inconclusive` |
| 47 | In `debug`, gdb stopped with `SIGSYS` at each file that the game opens in an `OutsideWorld` scope: 22 of 22 sessions. With that signal ignored, 14 of 14 played on | Fixed in 3ff87ff: 60 of 60 played on |
| 48 | In the void upkeep run, a room hung 5 s after the load ended and logged its mark, which was never listed. Four machines were up, one of them just wiped, and their shares were 72% full | **Open**, and seen once. Fewer than three may have had room, but no press was made then to show it |
| 49 | In the upkeep run, `tickrec rerun` succeeded with an expired token. The gateway that it named has the right time, and had refused that token before. But one holder's clock was three days behind | **Open**, and seen once. That holder probably served it, which we have not reproduced. Each server judges expiry by its own clock, as guarantees.md now says |

### A kill inside a step

A kill from outside seldom lands in a step of 0.5 ms. A flaw planted in the library would strike the re-run too. So the game looks for a named pipe
before it reads its files, and again after it has written its diary, outside the world. The audit makes one, waits for the game to open it, and kills the room.

A re-run may end one step early only if that step is not in the diary, the room was killed, and the report says so. In a trial on d517fa4, all 13 re-runs
of kills before the reading ended a step early, and all 10 of kills after it played the step. Follow-up holds are now held to their last step too, and not only to their exit code.

### The slow steps

The cause of finding 4 is not known, and a run that passes fixes nothing.

- At first most were blocked, with under 0.4 ms of CPU. Beside 30 unrecorded rooms, 2 of 210,000 recorded steps were blocked for over 2 ms, and none of the others. That is too few to blame recording.
- Rooms on different machines stalled together, once just as the audit remounted a disk. That suggests the kernel.
- Page migration was our first guess. But a later run had 2 million pages migrated and no slow step.
- From d7a19f3 to c5cab4f, all 29 were CPU time. 21 were on separate machines that were a third busy, where a host's stall is charged to the thread that it meets.
- They gather in the marked 40 MB rooms, often in the first steps: nine of eleven at 8a8296c, eight of them on one machine. The next run did not repeat that.
  No step of those rooms' unrecorded twins took over 1.6 ms.

## Can it fail?

`python3 tests/audit forge` gives each check a forged record. Many checks have caught nothing else. The short run was also given the five broken
products of `tests/broken`.

| Bug | Caught by |
|---|---|
| Drops an action; misses a written page | `reruns_equal_the_live_room`: 111 of 171, and 127 of 229 |
| Skips the gap check | `reruns_across_a_gap_are_refused`: 22 of 23 |
| Reports the wrong step | `patches_are_reported_at_their_first_step`: 6 of 9 |
| Acknowledges before syncing | **Not at first.** A power loss takes only the last second's marks, and the audit released them before it opened them again. It now re-runs each mark before its release, and keeps any that fails. With `--isolate`, both of two runs then had marks that no longer opened |

It once missed a real fault, [the loss of a first world](uplink-spool.md#the-first-world-was-in-no-spool). So the long run now kills uplinks in their rooms' first 0.2 s.
On the programs from before that fix, all 20 presses in such rooms break `faults_make_no_gap`.

## The audit's own mistakes

| Kind | What happened |
|---|---|
| A check that saw nothing | A room stopped printing a field, and the check of the 2 ms looked at no step. It was noticed because a run fails if a check meets no case |
| | A room that hashed nothing would have passed, with a stated reason for every refusal. Hence `heavy_rooms_hash_nine_steps_in_ten` |
| An excuse that was too wide | Any press could be refused as "flooding". A gateway that had been deaf to a release was excused, until c4d6a99. A later mark could be missing from the list after a repair |
| Blaming the product for the audit's fault | Checkpoints were "dropped before screenshots" by uplinks that the audit had frozen, and by a room whose past does not fit in capture's memory. Only those are now left out |
| | An expired token was shown to a gateway whose calendar is half a day behind. It rightly took it, and the token released marks |
| Wanting what is not promised | A hash for the step in which a game crashed; a crash mark on full shares; a label on steps after a patch's first difference; the oldest evicted first when repair had brought it late |
| | The same order of Lua's `pairs()` from a rebuilt game of a95e6c1, which the changelog says has changed. That game's messages may now be in any order, and it may be `inconclusive` as a patch |
| Judging by the wrong thing | Repair, by the count of short marks, which takes in new marks whose follow-up holds are on their way. It now goes by id. A refusal, by a status that counted machines which were down |
| | The storm, whose four rooms' machines it takes for four lost recorders. It then wants a revocation to fail that may succeed. Corrected in 8593f54. The same count excused a token that was revoked around the storm. Both now count only recorders |
| An unfair control | Brawl's twin was played after the room, without the load of its re-runs. It now plays beside it |
| The harness | `ip netns exec` copies the mounts, which kept a shut-down file system alive, so no recorder came back. That accident showed finding 5 |
| | A killed process was taken for gone once its first thread was, so its disk was still busy at a power loss |

The upkeep run no longer restarts an old room's uplink as the new version (finding 20). It judges findings 8, 15 and 17 only on today's programs.

## Tests that their authors changed

The audit's author reads each changed test, and runs some against broken products. Most were as strict. These were not:

| Test | How it was weaker | Now |
|---|---|---|
| Those of a15b124 | They shrank their world to what the code could track, so missed costs reckoned three times too high | d7a19f3 adds a test. A fault that is *timed* three times too high still passes |
| The cluster of faults, in 2618b84 | Its cases returned before the rule that it was named for | 8a8296c adds a test |
| The uplink's, after finding 22 | None noticed screenshots being kept while log was dropped | 4016c02 adds one |
| The load driver's, in b336015 | A fault could strike after the load had ended | Fails since fa4e631 |
| The wiretap's `LocateMark` | A reply's own claim of doubt excused it | As strict since 27224a1 |
| The limit on peers | 40, where 32 is measured | 33 |
| The truth in aad56c8 | A renamed row is arguable, and favours tickrec | Its journal says so |
| `AReleaseIsNotUndone…` | It expects the released mark to open (finding 25), and was renamed to say so | **Still weaker.** Nothing in reach tells that mark from a held one, which must re-run. A new test covers a wider release |
| `judge_rerun`, in 564e068 | A reload that makes no difference could excuse a reported one | Restored |
| A new field, in `test_growth` | It passes with no hand-over | It asserts both ways. The hand-over is followed for 20 steps, not 100 |
| `crew.cpp`, in cfcd14c | The game was changed to avoid a divergence under Clang | Restored, and the product fixed |
| Patches, when new state came to need `--afresh` | All were given the flag, so none tested the default | Only those with new state have it, and they test both |
| The simulation's referee, in cf4a840 | It excuses a released mark that opens, with its warning, on a holder that restarts after its answer, or that has run since it was given the mark | The old one asked for more than [the directory](../docs/internals/directory.md) promised. The holder must now have answered, though to any caller. All six mutants that we tried were caught, among them the three of rule 17 |
| `ChecksThatStepsInterrupt…` in b851c55, and `EachCheckpointShowsOneStep…` in bafb8f5 | Their idle time doubles after each 5,000 steps. A copy that never catches up in 200 µs used to hang them, and now passes | What they assert is unchanged |
| Part 1 of the Tick gate, for Brawl | A median beside a twin replaced the least of three, with half as many recorded rooms to a core | Both are enforced |
