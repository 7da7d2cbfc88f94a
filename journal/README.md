# Design journal

One file for each key decision: the problem, the options with their numbers, the choice, and what went
wrong. Unlike docs/, entries describe the time at which they were written. Start with
[prior-art.md](prior-art.md) and [no-consensus.md](no-consensus.md).

| Tag | Commit | What it is |
|---|---|---|
| `first-working` | a25b118 | The first commit on which `./run demo` passed, from F8 to a proven fix |
| `baseline` | 389ed7a | The untuned product with the load driver. Later versions are timed against it |

Between the two, some robustness work had already landed, so `baseline` is slightly more than
`first-working` with a driver.

## The whole

- [Prior art, and what tickrec takes from it](prior-art.md)
- [Why there is no leader and no consensus](no-consensus.md)
- [Services as coroutines on a replaceable host](one-thread-services.md)
- [Twice as few bytes, or twice as quick to a moment](twice-the-peers.md)
- [Shortening the first build](build-time.md)
- [Shortening the whole test run](quicker-tests.md)
- [Where the time went at 0.3.0, on 100 and 1,000 machines](where-time-goes-0.3.0.md)
- [The rebuilt fleet on 100 machines](fleet-on-100-machines.md)
- [The rebuilt fleet at full size](fleet-at-full-size.md)
- [Screenshots that were stored and not listed](unlisted-screenshots.md)
- [Simulating a fleet whose packets are dear](fleet-simulation.md)
- [Starting a thousand machines together](fleet-start.md)
- [A flood of marks in a large fleet](flood-of-marks.md)
- [Finding a mark on real machines](finding-on-real-machines.md)
- [Tracing a press on real machines](tracing-a-press.md)

## Capture

- [Real C++ in a restored world](real-cpp-in-a-world.md)
- [What a game may import from libc](imports-from-libc.md)
- [Files, rand and the clock](recorded-readings.md)
- [One table of calls, and plays that guess nothing](declared-calls.md)
- [Games that are built against a newer glibc](newer-toolchains.md)
- [Telling a press what is verified](telling-what-is-verified.md)
- [Keeping an engine's first answers](first-answers.md)
- [Checkpoints in a room with no idle time](starved-checkpoints.md)
- [A world that grows](growing-worlds.md)
- [The hash of a step that grows the world](growing-steps.md)
- [Building a game with any build system](any-build-system.md)
- [A parallel loop that re-runs exactly](jobs.md)
- [Saying at once that a build cannot be re-run](obstacles.md)
- [No call goes unrecorded in silence](unrecorded-calls.md)
- [Instructions that no gate sees](unrecorded-instructions.md)
- [Hashing every step within 2 ms](capture.md)
- [Hashing a heavy step inside the step](write-marks.md)
- [Write marks for games that link large libraries, or have fibres](marks-for-every-game.md)
- [Small leaves without a new hash, and fewer escapes](quarter-pages.md)
- [Scanning by quarters](scanning-by-quarters.md)
- [A working set in place of marks, for long steps](working-set.md)
- [A server's loading steps leave their marks early](early-escape.md)
- [OpenArena keeps the 2 ms only on a quiet machine](openarena-and-2-ms.md)
- [The 2 ms as a bound, while there is idle time](bounded-step.md)
- [Why light rooms scanned their worlds](light-rooms-and-scans.md)
- [A server's OpenMP and TBB loops on lanes](parallel-loops.md)
- [Attaching a debugger to a room that has write marks](attaching-a-debugger.md)
- [Giving way to a step](giving-way.md)
- [A container's limits](container-limits.md)
- [Tracking part of a world](tracking-a-part.md)
- [A world that no kernel thread can lock](private-world.md)
- [What splitting a huge page costs](split-huge-pages.md)
- [Slow steps on the whole system](slow-steps.md)
- [Checkpoints that the room never sees](checkpoints.md)
- [Checkpoints from changed lines](changed-lines.md)
- [A large world's steps and memory](large-worlds.md)

## The uplink

- [How the log is batched and encoded](log-encoding.md)
- [Which checkpoints are sent, and when](checkpoint-schedule.md)
- [Reaching an unmarked moment](waypoints.md)
- [What an uplink leaves for the next one](uplink-spool.md)
- [Unsent sessions, routine stops and floods](unsent-sessions.md)
- [A room that is killed with its uplink](rescue-files.md)
- [Rooms that share a token](session-keys.md)
- [Replacing recorders, and sharing a narrow link](failover-and-pacing.md)
- [When 128 rooms start at once](start-storm.md)
- [A press among 128 first bases](first-bases.md)
- [A press in a room's first seconds, on one core](young-rooms.md)
- [Pausing for presses, all through a crowd's start](pausing-for-presses.md)
- [Sending a recipe in place of a first base](recipes.md)
- [Short rooms under overload](short-rooms.md)
- [What a young press waits for](young-presses.md)
- [Why a holder is slow, and what replacing one costs](slow-holders.md)
- [Holds that name ranges](range-holds.md)
- [One loop for a hold](one-loop-for-a-hold.md)
- [A heavy room's shortcut, in time](large-shortcuts.md)
- [What a whole checkpoint costs](cost-of-a-checkpoint.md)
- [How long to wait for a shortcut](waiting-for-a-shortcut.md)
- [A thousand presses after a partition](press-backlog.md)
- [Keeping chunks shared when a build shifts the heap](sharing-across-builds.md)
- [Client recordings: small, clock-free, and never lost in silence](client-recordings.md)
- [The client library on Windows](windows-client.md)
- [Whose mark is it?](whose-mark.md)
- [Backups](backups.md)
- [Old marks in a bucket](cold-store.md)
- [Counting presses](counting-presses.md)

## Recorders and gateways

- [Room for repair beside a full bin](thinning-the-bin.md)
- [Agreeing on the ledger](ledger-agreement.md)
- [What the ledger holds, and how a change is judged](changes-in-the-ledger.md)
- [What a recorder does about the ledger](bin-and-fence.md)
- [A second reading of the ledger](second-reading-of-the-ledger.md)
- [Admitting new servers](admission.md)
- [What must outlive the ledger's rows](what-outlives-the-ledger.md)
- [Keeping emptied keepers from founding a ledger](emptied-keepers.md)
- [How a recorder stores things](recorder-store.md)
- [The size of a recorder's index](recorder-index.md)
- [Paging sessions out of a recorder](paging.md)
- [One recorder's intake on many cores](intake.md)
- [Quotas for teams](quotas.md)
- [Tombstones on disk alone](old-tombstones.md)
- [Old marks on full shares](old-marks.md)
- [New rooms beside old workers](mixed-versions.md)
- [Long lists, and large releases](long-searches.md)
- [Disks that are too small for their rooms](tight-disks.md)
- [Evicted or lost](evicted-or-lost.md)
- [Many re-runs from the same holders](crowded-holders.md)
- [Finding marks without a gateway](directory.md)
- [Leases: taking the ledger off a re-run](leases.md)
- [Placing rooms by map without hot spots](placement.md)
- [New recorders take their part, and large ones are repaired by many](growth.md)
- [A gateway that knows what it does not know](gateway-index.md)
- [The gateway's index on disk](index-on-disk.md)
- [A gateway that falls behind](overload.md)
- [One budget and one detector](one-budget.md)
- [Rooms stay with their recorders, and do not crowd](staying-put.md)
- [Reports go through delegates](delegates.md)
- [Holders order verification](verification.md)
- [Repair that is fast for marks and sparing with history](repair.md)
- [One repair planner, and a scrub that puts marks first](one-repair-planner.md)
- [Showing an old session](showing-old-sessions.md)
- [Telling an operator only what is known](operator-answers.md)
- [Name look-ups when a name server is dead](name-look-ups.md)
- [Running as pods](pods.md)

## Re-runs and verdicts

- [A pass is derived from the steps that were covered](deriving-a-pass.md)
- [Confirming a patch by induction](confirming-by-induction.md)
- [A proof's plays come from one queue](spreading-a-proof.md)
- [A patch's files are served beside the recording](changed-files.md)
- [A quick loop on a large build](large-builds.md)
- [Packing large builds and assets once](packing-once.md)
- [Learning what a field means, for a rebase](learning-fields.md)
- [One scheduler for all plays](scheduler.md)
- [Verdicts from exact evidence](verdicts-by-graft.md)
- [Timing the graft and the ledger](timing-the-graft-and-the-ledger.md)
- [Timing 0.2.0 against ff0cc037](timing-the-release.md)
- [Timing 0.4.0: its features, and beside 0.3.0](timing-0.4.0.md)
- [Checking verdicts on generated games](generated-verdicts.md)
- [A second reading of the verdicts](second-reading-of-verdicts.md)
- [What a cached world may answer](cached-worlds.md)
- [Set-up that runs at first use](late-set-up.md)
- [Two wrong verdicts from misread memory](misread-memory.md)
- [Playing each step once](sharing-plays.md)
- [A graft is the patch, linked again](graft-by-linking-again.md)
- [The re-run's hot path](re-run-pipeline.md)
- [Starting a re-run before its world is whole](restoring-on-demand.md)
- [Not playing the original in a patched re-run](mimicking-the-original.md)
- [A heavy room's patched re-run](withheld-worlds.md)
- [One copy of the live world](one-live-world.md)
- [Making step 0 again](remaking-step-0.md)
- [Points at which a window can be split](split-points.md)
- [A heavy room sends each byte once, and stripes its points](heavy-presses.md)
- [Sites that are far apart](far-sites.md)
- [A re-run from 80 ms away](distant-engineers.md)
- [Beating the game's own time](segments.md)
- [What a press costs, and where its plays wait](waiting-for-a-core.md)
- [Handing a world to a patched build](hand-over.md)
- [Refusing a hand-over that is in doubt](doubtful-hand-overs.md)
- [Handing over everyday changes of type](new-fields.md)
- [A verdict needs the patch's past](new-state.md)
- [A control for each hand-over](control.md)
- [Letting all of the state decide](whole-state.md)
- [Blocks that no pointer leads to](unreached-blocks.md)
- [Which Lua keys are new](lua-keys.md)
- [Running all of a patch](whole-patch.md)
- [Swapping Lua's functions](swapping-lua-functions.md)
- [Moving a mark to a later build](rebase.md)
- [Holding a conversion against the build's own world](own-world-in-a-rebase.md)
- [Marks as a regression suite, and grouping them](regression-suite.md)
- [Bisecting by a mark](bisect.md)
- [Typed values in checks](typed-values-in-checks.md)
- [Excluding luck from a proof](excluding-luck.md)
- [Judging verdicts against a ground truth](judging-verdicts.md)
- [The limits that a verdict still has](remaining-limits.md)
- [A re-run whose worker goes away](lost-workers.md)
- [The web page](web-page.md)

## Servers

- [Linking a server twice](linking-a-server.md)
- [A server's packets, and what they prove](packets-and-proofs.md)
- [A server's threads as fibres](threads-as-fibres.md)
- [A third server, by the manual](a-third-server.md)

## Testing

- [The faults that eased tests hid](eased-tests.md)
- [What the simulation found](simulation.md)
- [Simulating changes, and checking that they are linearizable](simulating-changes.md)
- [A load driver that cannot flatter](load-driver.md)
- [Telling recording's cost from a machine's stalls](tick-gate.md)
- [The fleet on one-core machines](fleet.md)
- [Heavy rooms' presses on 100 machines](presses-on-100-machines.md)
- [Why recording came to cost more](what-recording-came-to-cost.md)
- [The fleet, with placed and split re-runs](fleet-with-placed-reruns.md)
- [Figures of earlier commits](earlier-figures.md)
- [Why acknowledgements became slower](slow-acknowledgements.md)
- [Leaving a slow disk](slow-disks.md)
- [The audit](audit.md)
- [Auditing contested changes](audit-of-changes.md)
- [The code against the manuals](reading-the-manuals.md)
- [Splitting a sweep whose check remembers](sweeps.md)
- [Where a rule lives, and who runs it](rules.md)
- [Calling other people's HTTP servers](outgoing-http.md)
- [Webhooks: an outbox in the ledger](webhooks.md)
- [Signing in, with the cluster's key off the servers](sign-in.md)
- [Suspicions that did not repeat](suspicions-not-reproduced.md)
- [What fixing the bugs of e554561 cost](cost-of-the-fixes.md)
- [The checks after the last fixes](last-checks.md)
- [The check of 0.2.0](last-audit.md)
- [The check of 0.4.0](audit-of-0.4.0.md)
- [Fault tests that changed since ff0cc037](changed-fault-tests.md)
- [Finding rare failures of the cluster tests](pausing-the-cluster-tests.md)
- [How blame finds a write](blame.md)
- [Timing blame and bisect](timing-blame-and-bisect.md)
- [How debug goes backwards](going-backwards.md)
- [Every bug, with its cause and its test](bugs/README.md)

[What the fixes of 0.3.0 cost](cost-of-the-fixes.md).
