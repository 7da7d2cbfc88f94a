# The check of 0.2.0

A model that wrote none of the product made these runs, with seed 1 and ff0cc037 as the last release. [The audit's README](../tests/audit/README.md#the-promises) lists the promises and their checks.
[The changed fault tests](changed-fault-tests.md) have their own page.

## The last runs

These were on 10a9686f, after the last fixes, one at a time on ten shared cores of 32. Promises about time were judged.
In 47,439 re-runs **no saved mark was lost and no re-run was inexact. But only one of the six runs passed.**

| Run | The computer's load | Result | Its re-runs |
|---|--:|---|--:|
| `changes` | 68 to 84 | Passed | 7,847 |
| `outage` | 73 to 214 | **Failed** five checks, all on time | 13,685 |
| `upkeep` | 56 to 161 | **Failed** on 1 of 26 crashes and hangs. Nor does it count: it met no re-run across a gap, and no old export | 8,410 |
| `servers` | 54 to 73 | **Failed** on 1 of 156 verdicts, which was about more than the window | 2,549 |
| `engines` | 43 to 88 | Broke no check, but does not count: the page met no released mark | 4,536 |
| `long` | 41 to 91 | **Failed** on 1 step of 83,979, with 2.6 ms added. Nor does it count: it met no re-run across a gap | 10,412 |

- In `outage`, 21 of 2,025 cases were late while every gateway was down, and a press in the storm took 12 s. Commands took 1.3 to 1.7 times as long after the storm, one room called 13 of 24 recorders, and Brawl passed the 2 ms.
  The load rose during that run, which may explain it. That was not shown.
- In `upkeep`, a room hung while the shares were full. Its uplink logged that, and kept the mark on its machine's disk for later. The check excuses this only if a press was refused at that time, and the presses had ended 9 s before.
  The shares stayed full, so the run did not see that mark saved.
- The verdict of `servers` is the known issue that is traced below. It proved a true fix from step 0, and named the step and the value that the client had been sent.

No check was changed. On 09a10995, all 11 cases from reports and `identical_unchecked.py` passed, and so did the 9 on defaults.

Two late changes were tried apart from the audit, on local clusters.

| Change | Faults | Found | After the fixes |
|---|---|---|---|
| [The gateway's note](emptied-keepers.md) | Four or all of five recorders wiped, with gateways that were restarted, late, frozen or wiped | A gateway with a note went over to a new ledger that had run for longer than the old. Another confirmed answers for 15 s after that gateway had started | Neither came back in eight runs on efba8315 |
| [Rules](rules.md) | Kills, freezes, wipes, dropped packets, a rebuild, a gap, eviction, releases and an unsent session | Two rules with one check both counted a mark that had only one's tag | Three runs on 3deb9e5c covered every step, and each rule's count of marks was right |

## The runs on 5cfa828a

These had a load of 30 to 60. Promises about time were judged.
In 56,626 re-runs **no mark was lost and no re-run was inexact. But only one of the six runs passed.**

| Run | Result | Its re-runs |
|---|---|--:|
| `long` | Passed | 13,136 |
| `changes` | **Failed** only on 2 steps of 22,711 that had over 2 ms added. Its changes were linearizable | 9,967 |
| `outage` | **Failed** only on the 2 ms: Brawl, and 1 other step of 49,383 | 15,315 |
| `upkeep` | Broke no check, but does not count: it met no re-run across a gap | 10,902 |
| `engines` | **Failed** on 2 slow steps, a press that took 1.05 s beside a paused recorder, and 1 `inconclusive` of 267 patches | 4,716 |
| `servers` | **Failed** on 1 slow step, and on 2 of 170 verdicts that were about more than the window | 2,590 |

The `inconclusive` is a known issue: the game writes a global, and the session's start was out of reach.

The two verdicts were on a true fix, in windows where it changes nothing. Both were played from step 0 and said so, and named an earlier step in which the fix acts.
So `differs` and `proved` were true of the steps that they named, where the audit wanted `identical` and `not_reproduced` for the window.

A repeat of `servers` on ca046e0e, at a load of 80 to 110, met one such verdict in 109, and that press once more. Both were traced. The first is a known issue, and 1cc8342a mended the second. The checks stand.

| What | Cause | Was an answer untrue? |
|---|---|---|
| The verdict | [The rule for statics](late-set-up.md#caches). The fix leaves the global `account.balance` otherwise before the window, so the graft is refused as `static_set_up` | No. It named step 60, with 104 for 100, and the client had first been sent too much, 104, in step 60. But the known issue gave a false remedy: `--from` does not help, and the audit had given it. The obstacle's advice speaks of a change to set-up, which this patch lacks |
| The press, at 1.02 s | Its window had a gap. The uplink asks every recorder that it has used for the missing steps, and gave a frozen one a second (`src/uplink/recall.cpp`) | No. It was saved, and shortened at the gap. Such a press now waits a third as long, since no recorder can lengthen its window |

On d404ee94, servers were killed or frozen during 48 sweeps, 85 blames, 8 bisects, 21 batches and 31 backups. No answer was wrong. Two backups exited 3, as unconfirmed.
`recover` exited 3 four times under the same faults, and then brought back all 48 marks. All 11 cases from reports and 9 on defaults passed, one with g++ 14 and glibc 2.39's headers.

## The runs on a8a6b5c4

These had ten cores, and time was judged. No mark was lost, and no re-run was inexact. `servers` was not run.

| Run | Result |
|---|---|
| `long` | **Failed** on slow steps, and does not count |
| `changes` | Passed |
| `outage` | **Failed** five checks on time, with a press of 25 s, and does not count |
| `upkeep` | **Failed** on two slow steps, on ff0cc037's refusals of new marks, and on one `batch` whose error was not kept |
| `engines` | **Failed** on a slow step, and a press of 1.02 s beside a frozen recorder |

The earlier `inconclusive` of `changes` did not come back, so it is still unexplained. The workload of small disks held every gate, though no press met a full share.

A 42 MB room's presses once waited 14 to 25 s with the shares 90% full, and were then saved.
And `recover` into a new cluster restored nothing while one of six recorders was down. It gave the true reason.

## Earlier runs

These had a load of 80 to 250, so promises about time were only reported. The repeat was on 2833856c. In its 43,092 re-runs **no mark was lost, no re-run was inexact and no patch was given a wrong step. But only one of its six runs passed.**

| Run | First, on 27d87bcc | The repeat | Its re-runs |
|---|---|---|--:|
| `servers`, which is new | Passed, once its own mistake was mended | Passed. Workers played 1,117, of which 35 started again and 11 were split. 134 verdicts on servers were right | 2,267 |
| `changes` | The judge crashed on a mark that the audit had taken for its own. Without that mark, the record passes | **Failed** on one `inconclusive`. 11,972 requests were linearizable | 6,210 |
| `engines` | **Failed:** three keys of `times_ms` had gone unannounced, and the audit did not know of two announced changes | **Failed** on one `inconclusive`. The page met no released mark | 4,665 |
| `outage` | **Failed:** at a load of 240, 12 released marks re-ran, saying that the ledger had not answered | Does not count: no mark that was saved with no gateway was probed | 13,174 |
| `upkeep` | Does not count: it met no patch and no old export | Does not count: it met no refused range and no old export | 8,616 |
| `long` | On 4d3e7483. Does not count: under 10,000 re-runs, and no edit or re-run across a gap | Does not count: under 10,000 re-runs, and none across a gap | 8,160 |

A run that does not count broke no check but those on time. The engineers re-run new marks first, and on this computer they seldom got further.

**The two `inconclusive` verdicts.** In `engines`, 1 of 245 comparisons spanned the power cut of every recorder. Its reason blamed the patch for not getting through earlier steps, which probably could not be fetched.
In `changes`, a `batch` of an old room's mark, after a gap in its log, met a half upgraded cluster as a recorder restarted. The record lacks its reason, and six later tries passed.

**Three checks asked for more than the manual now promises.** They now excuse these two cases and no other, and another model has read that change.

- With two of six recorders down, an edit can be refused. `a_fitting_token_is_let_in` met that in four runs.
- A `tickrec` of ff0cc037 refuses a new room's checkpoint, with advice to upgrade. That check, `marks_open_whenever_a_copy_is_in_reach` and `questions_about_a_held_mark_are_answered` met it in `upkeep`.

Brawl still passes the 2 ms: 510 of 2,700 steps were that much slower than unrecorded, and 38 faster. None of 200,870 steps of light rooms did.
`sweep`, `bisect`, tracing a cause, backups and the Windows client came too late for the audit.

**The audit's own mistake.** The new run first worked out a server's step from its clock, which is a step behind once it calls `tickrec_end_step`. It now counts frames.

## The cases

These scripts were written for earlier bugs, and are kept outside the tree. On 27d87bcc, 209 of the 231 for the bugs of e554561 passed as they stood.
So did all 9 on default settings, the 10 from engines, and 10 of 11 from reports. Two were not run: one needs GCC 13, and one a build of a95e6c1.

Three found faults. All three pass on 2833856c.

| Case | Fault | Fixed in |
|---|---|---|
| `own-memory-saved-fields` | A fixed wrong answer was back. An engine whose patch saves two fields in another order was grafted, and differed 199 steps early | 47e03107 |
| `frozen-uplink-no-build` | A killed room's rescued log was offered for ever to small disks, and evicted a live room's only base: 4 runs of 4 | 4d3e7483 |
| `serve-ends-before-marked-step` | A starved uplink shortened a window whose base was stored: 1 run of 2 | 12949ee8 |

| Cases that have lost their premise | Why | A copy passes |
|---|---|---|
| `lua-garbage-differs`, `enum-range-marker`, `split-dwarf-differs`, `wide-string-capacity`, `known-19` | They do not know `equivalent` | If it accepts that |
| `known-14`, `known-15` | A verdict is now on the window | With `--from 0` |
| `dead-disk-counts-as-copy`, `drain-waits-for-full-zone`, `moved-releases-are-unseen` | New servers wait, and a release goes to the bin | With `admit`, and the last with `--now` |
| `moved-recorder-stalls-f8` | A moved recorder is fenced, so of three, presses wait | With `move` |
| `lost-machines-block-releases` | No quorum | With `rebuild` |
| `killed-player-fails-batch` | It waits for two players | If one will do |
| `serve-trusts-released-import` | A raw system call is now noticed | If that is allowed |
| `sample-lost-with-worker` | Its game no longer diverges | Not tried |

Three still fail on stated limits: a bug made far rarer is proved, a game that sorts by address differs, and a released mark re-runs unconfirmed with no quorum.

## The rest

| Check | On | Result |
|---|---|---|
| The upgrade under load in three orders, and the fixtures | 27d87bcc, and 2833856c | All 36 tests passed, and then 38 |
| 27 fuzzers, two of them new, for four minutes each | 27d87bcc | Nothing. Those of grafts, write marks, calls and values got through only 190 to 434 inputs. Cached worlds, the first world's rescue file, frame tables, revocation notices, `--renamed`, workers' and keepers' own calls, and later parsers have none |
| ASan and UBSan | 27d87bcc | No report from 46 of 47 test programs, two seeds and 99 tests of processes. The gateway's tests had not ended after 45 minutes |
| TSan | 27d87bcc | **Three races,** all in one test: the mirror reads a lent world's table of blocks while the room fills it. They [have since been mended](bugs/lent-world-races.md). The other four programs are clean |
| `./run demo` and `./run package`, in a minimal Debian 12 | 6bf5b141 | Passed. `./run test` was not run there |
| The package alone, in another, as a plain user | 2833856c | A server was recorded, marked, re-run on a worker, proved fixed and swept. Its mark came back from a backup into a new cluster |

## Can the worst known issues be fixed?

| Issue | This reader's view of the argument |
|---|---|
| [Silent damage, and two lost machines](one-repair-planner.md) | Agreed. Those are three faults, for three copies |
| Writes to the world from outside the game | Agreed. However well the write is seen, no log has what the game then read |
| [Games that break the rules](bugs/known-2-state-outside.md) | Agreed, short of recording the whole process, or of answering F8 only after a re-run |
| [A press in the next session](bugs/press-lands-in-the-next-session.md) | Agreed for today's call. To require the session would end it, and break existing games |
| [Emptied keepers found a new ledger](emptied-keepers.md#what-is-left) | Agreed for what is left, in which no recorder or gateway in reach has kept anything. They then see just what a new cluster sees. Only a new step in every set-up could tell the two apart |
| [Two keepers go back after a drain](bugs/two-keepers-both-go-back.md) | **Not agreed** that it cannot be fixed, and the journal does not claim so. A way to narrow it is untried. It takes a silent keeper and two bad disks |
| [A static cache](late-set-up.md) | It could be fixed, and has been |
