# Evicted or lost

## The problem

One of two runs of `faults.toml` at c54ccb1 failed the "No guessing" gate: a session lacked steps 882 to 1289.
Its logs were not kept. The audit took any steps missing between two kept ranges for a gap.

Another run at that commit traced every eviction and every change in what a recorder listed. It passed, but
for a while one session had the same shape: steps 0 to 879 and 1216 to 1346. An old mark held the first range.
Of its three recorders, one had evicted up to its waypoint and two had evicted all of it. At
44589cb such a 45 s session had one base and went whole, so the audit never met this.

A workload with no fault at all then failed the same gate 7 times: 16 small rooms for 175 s, a press every 12 s,
and two short-lived rooms to fill disks of 60 MB. So the check was wrong. Eviction takes the oldest unheld log,
and must leave steps missing after an old mark. That the first failure was one of these is inferred from its numbers.

## Options

| Option | Verdict |
|---|---|
| Evict an ended session whole | Hides it in this workload only. A long live session still has the hole |
| Excuse a hole that follows a mark, or any in a run that evicted | Would excuse real loss |
| The gateway reports what shrank between two inventories | It cannot tell eviction from a bug that drops log, and forgets at a restart |
| **Recorders log the restorable steps that they evict** | The evidence comes from the decision itself, and outlives a restart |

## The choice

A hole passes only if three recorders evicted each of its steps, less one for each disk that the workload harms,
and at least one. The workload with no fault now passes with 7 `evicted_stretches`, on one computer and with six
drivers. Against recorders that drop the same steps without logging it, it still fails 7 times.

In `faults.toml` three disks are harmed, so one recorder's word is enough there. The trace had such a case: two of a
session's recorders were destroyed, and the third evicted steps 1632 to 1844 eleven seconds later, before repair
had copied them. Unmarked history is not promised, so that passes. As before, the audit sees only holes: steps lost
from either end of a session are left to the simulation's audit.

## What a user is told

Refusals made the same mistake, and called every hole a gap. A recorder's memory of what it evicted would not do there: it
goes with the session, and says nothing of steps that were on other recorders. Nor would a flag on the run after a gap, since
a look-up may not reach that run. So each report now accounts for the whole log, with its last 32 gaps. Gateways already kept
the newest report. Where none is left, the refusal names both causes.

## A wrong guess

With `release_after_s = 40` no mark seemed old enough to border on evicted log. That time is the mean of an
exponential, and some marks outlast the run.

## History that goes before repair

We looked again at whether this is a fault. `small.toml` with its old disk, two destroyed machines and damage ran 22 times on full disks. In each, every hole in a session was a logged gap or
eviction, and every screenshot was stored or counted. A full recorder can copy a lost machine's unmarked history only by evicting as much other history, so no fix would keep more.
It stays a stated limit.
