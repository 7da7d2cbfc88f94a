# Bugs

One file for each: who found it, how it showed, its cause, the fix, what that cost, and its test.
[One table](faults-of-0.3.0.md) has every fault that was found in 0.3.0, with its test.

## Lost data

- [A room that used a rotted part of the cache could never be saved](rotted-part.md)
- [Reading sessions that were only recipes evicted them](reading-recipes-evicts-them.md)
- [A copy that was stored late made `release --newer-than` take an old mark](late-copy-renews-age.md)
- [A server that crashed as a container's first process left no mark](crash-in-a-container-leaves-no-mark.md)
- [Three copies on one disk were "saved" under LXC or systemd-nspawn](system-containers-count-thrice.md)
- [A take-over lost the inputs that a server had put and not yet taken](take-over-drops-waiting-inputs.md)
- [A take-over dropped all datagrams to the server's own service](take-over-cuts-off-backend.md)
- [`--serve` reset a watcher that was behind](serve-resets-slow-watcher.md)
- [A recovered value undid a later edit whose ledger came back](recover-undoes-returning-edit.md)
- [An edit of one field made a backup's other fields seem newer](recover-order-matters.md)
- [One press purged most of the bin](one-press-purges-the-bin.md)
- [Marks stayed at two copies while other recorders had room](full-zone-stops-repair.md)
- [A stand-in cluster's edit was lost when the first site came back](failback-loses-edits.md)
- [A take-over of an engine emptied the recorded room's file](engine-take-over-truncates-log.md)
- [An engine's global `std::ofstream` lost every write](engine-global-stream-loses-writes.md)
- [One damaged object of a widening cost a recovered mark its edits](damaged-widening-costs-edits.md)
- [A backup exited 0 without a mark whose holders had just returned](backup-misses-returning-holders.md)
- [Marks that are restored into a full cluster stayed on one disk](undone-marks-stay-on-one-disk.md)
- [A bin that no longer fitted kept rooms from being recorded](lowered-budget-stops-recording.md)
- [Losses and holes that no server can know of](what-no-server-can-know.md): **partly fixed**
- [A mark that lost every copy while no gateway ran was not listed as lost](unenrolled-mark-vanishes.md): **narrowed**
- [An undo by state left marks in the bin, and exited 0](undo-by-state-misses-marks.md)
- [Each press on a disk that was too full purged the bin again](refused-presses-purge-the-bin.md)
- [A backup did not fit into a new cluster of the same size](recover-overfills-same-cluster.md)
- [An older backup brought back a value that a newer one had cleared](older-backup-revives-cleared.md)
- [A press of an old step was refused after its recorders had moved](old-press-after-move.md)
- [`release --newer-than` purged old imports after a recovery](newer-than-takes-recovered-import.md)
- [After a take-over, new files of one name in two folders became one file](new-namesakes-become-one-file.md)
- [A lost room machine takes a mark's aftermath](lost-machine-takes-aftermath.md): **open**
- [A room that was killed after a gap got no mark](kill-after-a-gap-has-no-mark.md)
- [A room that hung while the shares were full seemed to get no mark](hang-with-full-shares.md): **not a bug**
- [A room that ends while a recorder is tight leaves fewer copies](ended-room-leaves-fewer-copies.md)
- [Released marks kept live ones short of copies](bin-blocks-repair.md)
- [A backup exited 0 without a mark that only silent recorders knew](backup-misses-unenrolled-mark.md)
- [Damage in a backup went unreported](verify-skips-released.md)
- [An upload lost its tail](upload-loses-its-tail.md)
- [A mark whose release was undone was not recovered, and was then pruned](undone-release-not-recovered.md)
- [The tutorial's cluster took the studio's marks and backups](tutorial-outranks-studio.md)
- [A third SIGTERM, or a SIGQUIT, ended a server before it saved](third-sigterm-skips-save.md)
- [Sessions' starts are evicted with room to spare](starts-counted-unshared.md)
- [A slow level load wiped the rescue log of a room that then crashed](slow-level-wipes-rescue-log.md)
- [Recorders that nobody admitted count as copies](set-up-needs-a-gateway.md)
- [The scrub reads the page cache, and misses rot in a mark's log](scrub-reads-the-cache.md)
- [A marked session loses its start after a rolling restart](restarts-strand-the-start.md)
- [A gateway that keeps restarting stops all repair](restarting-gateway-stops-repair.md)
- [Released marks are purged within seconds, with no new mark made](repair-purges-the-bin.md)
- [`recover` kept older values, and the next backup overwrote the newer](recover-drops-newer-edits.md)
- [A tight recorder drops a base, and answers as if it had stored it](passed-over-base-counts-as-copy.md)
- [One press purges all that a shrunken disk has too much, and the bin is never moved](one-press-purges-the-excess.md)
- [After `recover`, an old version undoes a confirmed edit](old-version-undoes-edit.md)
- [`release --newer-than` took every recovered mark](newer-than-takes-recovered.md)
- [After a gateway's pause, `release --newer-than` takes older marks](newer-than-purges-old-mark.md)
- [With the gateway and 9 of 20 recorders lost, marks stay at one copy](lost-rack-stays-short.md)
- [A late purge with a version takes a mark that was widened since](late-release-undoes-widening.md)
- [A press of an old step was refused as evicted while its recorders were down](late-press-refused-as-evicted.md)
- [A press was saved onto a hole in a folder recording](known-11-press-saved-onto-hole.md)
- [A hung room's session loses its log from step 0](hung-room-loses-start.md)
- [A host and its container count as two machines](host-and-container-count-twice.md)
- [`export --cache` replaced the only copy of a log](export-trusts-its-cache.md)
- [Exit dropped bytes that send had taken](exit-drops-sent-bytes.md)
- [Destructor functions ran outside the world](exit-destructor-crashes.md)
- [A backup and an export exited 0 without confirmed edits](backup-skips-edits.md)
- [A backup and an export exited 0 without a widening, or a screenshot](backup-omits-widening.md)
- [A backlog or an unsent session was deleted before any recorder had synced it](backlog-freed-unsynced.md)
- [`record` wrote over a module that had the program's name](link-replaces-module.md)
- [A level load deleted the rescue files](level-load-drops-rescue.md)
- [`exit` did not destroy its thread's `thread_local` objects](exit-skips-thread-locals.md)
- [Other threads' sleeps never ended once the main loop was behind](end-step-starves-timers.md)
- [A crash in a level load was saved as a kill](crash-in-load-with-uplink.md)
- [Two keepers that were left by a drain both went back](two-keepers-both-go-back.md): **narrowed**
- [A hang's mark was dropped on a full share](hang-mark-dropped-on-full-share.md)
- [A mark held no screenshot if its room and uplink were killed in the 10 s after it](killed-pod-mark-keeps-no-screenshots.md)
- [Nothing was repaired while every gateway was down, and rot could stay unseen for 35 hours](no-repair-without-a-gateway.md): **partly fixed**
- [Pending presses and the crash mark went when a room was killed with its uplink](room-and-uplink-killed.md)
- [Backups that are tried with the unchanged live settings join the cluster, and take marks with them](drill-with-live-settings-joins.md)
- [A backup that was tried beside its cluster still joined it, in four ways](drill-joins-live-cluster.md)
- [A release by age takes a young mark whose readings are all slow or fast](fast-note-does-not-keep-a-mark.md)
- [Recorders of e554561 let two gateways change one mark at once](old-recorders-grant-every-claim.md)
- [A release by age takes a young mark if every clock that dated it was slow](every-calendar-slow.md)
- [With full shares and no gateway, marks were never repaired](full-shares-stop-gatewayless-repair.md)
- [`--newer-than` took an old mark that was dated in the future](future-mark-is-always-new.md)
- [A gateway carried out an HTTP request that had been given up, over later edits](given-up-request-carried-out.md)
- [A release by filter that broke off could take a mark that was reopened afterwards](interrupted-release-takes-reopened.md)
- [A recorder that could not call out was "safe to stop", and went on taking marks](mute-drained-recorder-takes-marks.md)
- [A restored disk let a release by filter take a reopened mark](restored-disk-hides-an-edit.md)
- [A take-over of a taken-over session lost what the first had written](second-take-over-loses-files.md)
- [A release by age took a young mark whose room and holders still had slow clocks](slow-holders-age-a-mark.md)
- [A take-over's query made the live room's writes fail](take-over-locks-live-database.md)
- [A release by filter took a mark whose last disk was only not mounted](absent-disk-lets-filter-release.md)
- [A descriptor that appends had the wrong position, and could overwrite its file](append-offsets.md)
- [A release by a text of only a form feed took every mark](blank-text-matches-all.md)
- [If a mark's holders stalled for 2.6 s, two changes that exclude each other both won](blip-voids-claims.md)
- [Two edits with one `was` both won if their gateways reached different holders](claims-at-different-holders.md)
- [A recorder that starts with descriptor 2 closed logs into its own data](closed-stderr-recorder.md)
- [Three recorders in containers on one machine acknowledged a mark as three machines](containers-count-as-machines.md)
- [A copy in memory replaced one on the disk, and a reboot lost the mark](copy-in-memory-replaces-disk.md)
- [A crash got no mark when the shares had no room for it, though its id was logged](crash-mark-refused.md)
- [A refused crash mark was thrown away if a crash reporter was still running](crash-reporter-loses-refused-mark.md)
- [A restarted uplink emptied a folder recording that it could not read, saved marks and all](damaged-start-empties-recording.md)
- [A dead disk under a live recorder counts as a copy for ever](dead-disk-counts-as-copy.md)
- [A recorder went on confirming marks into a file that had been deleted](deleted-open-segment.md)
- [A room with an expired or revoked token lost its crash mark for good](denied-room-loses-crash-mark.md)
- [A drain gave up on unmarked history, and then said "safe to stop"](drain-drops-history.md)
- [`drain` exited 0 with its marks unmoved if it heard that the recorder was not being drained](drain-exits-0-undone.md)
- [`drain` said "safe to stop" with marks left in one zone](drain-leaves-one-zone.md)
- [A drain leaves a session's unmarked screenshots, frames and reports behind](drain-loses-screenshots.md)
- [A recorder that was safe to stop counted as the third copy of an edit or a release](drained-recorder-takes-edits.md)
- [A recorder that is "safe to stop" takes new marks whenever it hears no gateway](drained-recorder-takes-marks.md)
- [A recorder that was drained while it was off took marks if it was started with no gateway up](drained-while-off-takes-marks.md)
- [A spare copy was dropped on the word of a recorder that was being drained](draining-keeper-confirms.md)
- [An edit was acknowledged in one zone, and lost with it](edit-in-one-zone.md)
- [A slow edit was acknowledged after a release by filter had taken its mark](edit-outlives-its-claim.md)
- [Three recorders on one machine acknowledged a press if `machine` was empty](empty-machine-counts-thrice.md)
- [`unsent = ""` silently turned keeping off](empty-unsent-loses-crash.md)
- [An export that followed an edit left it out](export-lacks-last-edit.md)
- [An output option replaced a pipe, a link or a device with a file](export-replaces-a-device.md)
- [`export -o` and `batch --junit` replaced a recording, or the only copy of a released mark](export-replaces-a-recording.md)
- [`export` replaced the only good copy of a mark if another copy was listed but could not be read](export-trusts-unreadable-copy.md)
- [The crash mark of a game that failed in a server that lived on was dropped if it was refused](failed-game-loses-refused-mark.md)
- [After its sender had met a damaged file, an uplink started no other](failed-sender-stops-later-ones.md)
- [A release by filter took marks whose edit its gateway had not seen](filter-takes-edited-mark.md)
- [Unsent presses of a tester who had pressed often were dropped if the share was full](flooders-presses-dropped-as-sent.md)
- [A game's fsync did nothing](fsync-does-nothing.md)
- [A release by age took a new mark when a gateway shared a fast machine with a recorder](gateway-clock-votes-twice.md)
- [A wiped disk's marks were never repaired if the last gateway died just after hearing of it](gateway-dies-before-repair.md)
- [A disk that hangs counts as a copy for ever](hung-disk-counts-as-copy.md)
- [With one disk hung, `release --state short` destroyed healthy marks](hung-disk-releases-short-marks.md)
- [`init` overwrote a cluster's settings if its key had been moved away](init-overwrites-settings.md)
- [`--junit /dev/stdout >> log` replaced the log](junit-replaces-redirected-log.md)
- [A refused press that was kept for later lost its steps from the unsent file](kept-press-loses-its-steps.md)
- [A mark's last copy could wait for seconds that nothing needed](last-copy-waits.md)
- [A mark never held its F8's own screenshot if the tester's link had stalled](late-f8-screenshot-not-kept.md)
- [A later edit, or the undo of a drain, lost to an earlier one made through another gateway](later-edit-lost.md)
- [With no gateway, one missed call left a release or an edit short of copies](ledger-repair-skips-a-recorder.md)
- [A release by filter took a mark whose last holder was only silent, after a gateway's restart](loss-note-lets-filter-release.md)
- [A mark by command that raced eviction was saved without its own step](mark-races-eviction.md)
- [With no gateway, a mark that had been moved lost its edits](moved-marks-lose-edits.md)
- [A call through a null pointer got no crash mark if the server's handler called `exit` or `finish`](null-call-loses-crash-mark.md)
- [During an upgrade, an old room's sender deleted a new room's refused crash mark](old-room-drops-new-crash-mark.md)
- [A mark held no screenshots or frames that were over three minutes old](old-screenshots-not-held.md)
- [An unsent session of e554561 was called damaged after the upgrade, and its marks were never saved](old-unsent-files-called-damaged.md)
- [copy_file onto the same file emptied it](one-file-two-names.md)
- [In an outage that filled the log's buffer, a press that was safe on the disk was replaced by a copy without its steps](outage-replaces-a-waiting-press.md)
- [The page replaced an edit that was made while its question was open, and with one of two zones down never asked](page-question-loses-an-edit.md)
- [`import` exited 0 though part of the file was not saved](partial-import-exits-0.md)
- [A gateway that stalled for a moment stored an old edit again, over a later one](paused-gateway-redoes-edit.md)
- [One lost page in a checkpoint that followed a saved mark made the mark unusable](power-cut-hole-in-shortcut.md)
- [A power cut made a whole folder recording unreadable, saved marks too](power-cut-spoils-folder.md)
- [One read error set a sound unsent session aside for good, and `--send-unsent` then exited 0](read-error-strands-crash-mark.md)
- [A crash in an outage lost its mark if the home was read-only or the disk was full](read-only-home.md)
- [A mark that had waited for room was released by age as soon as it was saved](refused-mark-born-old.md)
- [A mark that a full share refused was lost if the unsent folder was full too](refused-mark-on-full-home.md)
- [`release --machine X` ignored the option, and released every machine's marks](release-ignores-machine.md)
- [With no gateway, a release or an edit was lost with its three disks, however far apart they died](releases-forgotten-with-no-gateway.md)
- [An edit was acknowledged while another gateway released its mark by the old status](reopened-during-release.md)
- [A backup that is started beside its cluster joins it, and takes live marks with it](restore-drill-takes-marks.md)
- [F8 said "saved" though the room's folder recording had been deleted](saved-to-a-removed-file.md)
- [`--send-unsent` deleted the only copy of marks that were refused](send-unsent-drops-refused-marks.md)
- [`--send-unsent` exited 0 while another user or token name had a crash mark on the machine](send-unsent-misses-others.md)
- [`--send-unsent` exited 0 before a crashed room's uplink had written its file](send-unsent-outruns-uplink.md)
- [`release --state short` took a mark that had all its copies](short-filter-takes-whole-mark.md)
- [A mark can be acknowledged in one zone, once the other has been silent for an hour](silent-zone-forgotten.md)
- [A release by age took a young mark whose holders' clocks were even slower than its room's](slower-holders-age-a-mark.md)
- [After a split of 30 s, a release by filter took a mark that the other side had reopened](split-release-takes-reopened.md)
- [In a split, two edits with the same `was` were both acknowledged](split-was-both-win.md)
- [SQLite corrupted its file under mmap_size, and could not use WAL](sqlite-shared-mapping.md)
- [A cut-off gateway called a working recorder safe to stop](stale-gateway-says-safe.md)
- [A game corrupted a database that another process also wrote](stale-read-under-lock.md)
- [A release that waited on stalled disks took a mark that was reopened meanwhile](stalled-disk-release-takes-reopened.md)
- [One recorder's crash just after F8 left the mark with none of its screenshots](stored-screenshot-lost.md)
- [A take-over overwrote the live room's files if its server changed folder](take-over-after-chdir.md)
- [A room that took a world over lost rows of a database that it had only read](take-over-after-read-lock-loses-rows.md)
- [A room that took a world over overwrote the live room's files](take-over-enters-live-folder.md)
- [A room that took a world over lost an SQLite database's commits, or corrupted it](take-over-loses-wal-commits.md)
- [A room that took over wrote the live room's file through a link](take-over-writes-through-link.md)
- [`release --text verified` took every mark that a worker had verified](text-matches-proof.md)
- [Two gateways could both claim a mark, on machines with two recorders each](two-recorders-grant-two-claims.md)
- [Two slow clocks made a release by age take a new mark](two-slow-clocks-release.md)
- [After `drain --undo` of a zone, a running room saves marks in one zone](undone-zone-is-not-needed.md)
- [`drain` called a silent recorder safe while marks that it had not reported were short](unheard-recorder-safe-too-soon.md)
- [A recorder whose volume was unmounted for a moment wrote intact objects off, and then deleted them](unmounted-volume-is-written-off.md)
- [A release by filter took healthy or reopened marks that a paused or cut-off gateway had chosen](unreachable-releases-all.md)
- [`--send-unsent` exited 0 with a crash mark unsent](unsent-after-new-init.md)
- [`up` overwrote a cluster's server.toml, and remembered a budget that it refused](up-overwrites-or-remembers-settings.md)
- [Two edits that each required a mark to have no owner both succeeded](was-both-win.md)
- [An edit with `was` replaced one that its gateway could not hear](was-misses-unheard-edit.md)
- [A widening that did not fit kept its mark's window from being repaired](widening-blocks-window-repair.md)
- [A folder that was emptied under a running recorder still counted as a copy](wiped-under-live-recorder.md)

## Marks that do not re-run

- [0.3.0 could not record a new build of a server that sets up a mutex](last-release-refuses-new-locks.md)
- [An update of glibc ended timed waits at once, and stopped marks from re-running](libc-update-changes-conditions.md): **open for older builds**
- [One recorder that was cut off denied a re-run](lone-recorder-denies-rerun.md)
- [An engine's `thread_local` static gets another random number when it is restored](engine-thread-local-draw-diverges.md): **open**
- [A restored engine could not read a file that it had opened with `O_CREAT`](engine-load-reopens-never-reruns.md): **partly fixed**
- [What an engine's constructor read with `std::fstream` or `glob` was not recorded](engine-constructor-fstream-diverges.md): **partly fixed**
- [An engine lost its old answers when it was taken over, served or rebased](taken-over-engine-lacks-answers.md)
- [An engine's static start time diverged](static-start-time-diverges.md)
- [A restored engine's `load` got old or no answers](restored-engine-gets-stale-answers.md)
- [An engine's outside thread was inside its world](outside-thread-is-inside.md)
- [What an engine's global constructors read was not recorded](global-constructor-reads.md): **partly fixed**
- [An engine that has read too much needs its session's start](engine-reads-past-the-limit.md): **open**
- [A long step timed out in every re-run](parallel-load-never-reruns.md)
- [An outside job's padding reached the world](outside-job-padding.md): **partly fixed**
- [A restored outside job lost flush-to-zero](outside-job-loses-float-mode.md)
- [An outside job's crash re-ran as identical](outside-job-crash-lost.md)
- [A switch under -mcmodel=large trapped in a re-run](large-model-switch-traps.md)
- [A step that filled its output broke the next checkpoint](full-step-breaks-mark.md)
- [A fibre that waited in a function with no write marks diverged](fibre-in-unmarked-function.md)
- [Fourteen bugs of engines that own their memory, lost starts and take-overs](engines-and-take-overs.md): **partly fixed**
- [A build that was copied over a running room's spoiled its marks, or killed it](overwritten-build-spoils-mark.md)
- [In a world of over 1 GiB, copying a struct gave a wrong live hash](large-world-struct-copy.md)
- [A game that breaks the rules on outside state is told "saved", and its mark never re-runs](known-2-state-outside.md): **partly fixed**
- [A write that capture misses gives a wrong live hash, and goes unnoticed if it is soon overwritten](missed-write-goes-unnoticed.md): **open**
- [A mark never re-ran if the world kept what rdtsc, cpuid or a raw syscall gave](known-1-unrecorded-instructions.md): **partly fixed**
- [A signal that the room outlived ended its re-run](outlived-signal-ends-rerun.md)
- [A restored engine's static asked what its step had not](own-memory-lazy-static.md): **partly fixed**
- [An engine that owns its memory never re-ran if it kept a file open](own-memory-open-file.md): **partly fixed**
- [One more rdtsc than the room ran shifted the readings that the world keeps](rdtsc-saved-but-diverges.md): **partly fixed**
- [Work in an `OutsideWorld` scope reached the world through libc and libstdc++](scope-writes-library-state.md)
- [An action that `on_hash` added was applied and not logged, or dropped; and a throw from it doubled a step's inputs](add-from-on-hash.md)
- [What a game assigned to `stderr` was outside its world](assigned-stderr-is-outside.md)
- [A library that was rebuilt while its room opened was stored in place of the one that ran](build-replaced-while-opening.md)
- [In a server with descriptor 2 closed, a warning overwrote the room's shared memory](closed-stderr-spoils-link.md)
- [`__builtin_cpu_supports` was not recorded](cpu-supports-not-recorded.md)
- [An uplink's crash could lose the checkpoint that follows a gap, which lengthened the gap](crash-loses-base-after-gap.md)
- [No uplink could start on a folder recording whose first entry was cut](cut-first-entry-stops-folder.md)
- [There was no mark for `exit` in a job](exit-in-job-has-no-mark.md)
- [There was no crash mark if `finish` ran at exit or in a crash reporter](exit-with-global-room.md)
- [`finish` said that all was saved after its uplink was killed](finish-true-with-sigchld-ignored.md)
- [A room that records to a folder could start no uplink again once its server was a user who may not write the file](folder-after-setuid.md)
- [After a frozen uplink's session was evicted, its build was never sent again](frozen-uplink-no-build.md)
- [A function with a version for each processor followed the re-run's machine](function-versions-follow-the-machine.md)
- [A world that grew past about 2.4 GiB could not be re-run, and a grown one cost screenshots](grown-world-cannot-rerun.md)
- [After a step stalled for 10 s, the hang's half-made record stood in for the real one](hang-mark-shadows-finished-step.md)
- [A step that hung and then crashed opened wrongly once its mark was widened](hang-then-crash.md)
- [A hang's mark that was saved after its step had finished did not re-run without `--step-timeout`](late-saved-hang-needs-a-flag.md)
- [No uplink could start again for a folder whose name is not UTF-8](latin1-folder-crash-loop.md)
- [A level load, or an unpaced room, made gaps with no fault](level-load-makes-gap.md)
- [A name that was a link only in the second working folder of a step never re-ran](link-after-chdir.md)
- [A mark did not re-run if the game held a mutex from one step to the next](lock-held-across-steps.md)
- [A mark diverged after a logger's time stamp or `perror`](logger-leaves-machines-errno.md)
- [With -mcmodel=medium, large globals lay outside the world](medium-code-model.md)
- [A mark never re-ran if a catch block was open as a step ended](open-catch-block.md)
- [A file logger in an OutsideWorld scope ended every re-run](outside-log-file.md)
- [An engine's `chdir` in `load` stopped every re-run](own-memory-load-changes-folder.md)
- [An engine's `load` changed the restored world](own-memory-load-reads-clock.md)
- [A FILE* printed with %p gave the process's own address](printed-file-pointer.md)
- [A room could start no uplink once `tickrec` was replaced, or out of its user's reach](replaced-program-stops-room.md)
- [An uplink that restarted during a level load made a gap](restarted-uplink-sheds-backlog.md)
- [After a large level load a room never recorded again, and a press at a dropped step was never answered](ring-full-of-dropped-steps.md)
- [A mark diverged if both a scope and the world set a terminate handler](scope-and-world-set-handler.md)
- [A re-run crashed or diverged if one side of a scope filled a cache of the other's locale](scope-prints-money.md)
- [A server's fflush(NULL) lost lines of the game's log, and its marks diverged](server-flushes-all.md)
- [In a server that had called `mlockall`, the game's stack was not wiped](server-locks-memory.md)
- [A game that read past a short action did not re-run](short-packet-does-not-rerun.md)
- [A folder recording that was emptied answered "saved" for marks that were not there](shortened-folder-file.md)
- [Large files on a narrow link made a gap, with no fault](slow-link-sheds-backlog.md)
- [A function's static that a job made first gave another world on other threads](static-in-job.md)
- [A mark never re-ran if the game set up a locale, a handler or a standard stream](std-locale-state.md)
- [A tick thread that had an ended thread's id got no signal stack, and no bound on added time](tick-thread-after-loader-diverges.md)
- [A mark did not re-run after calls that a room trusted](trusted-imports-keep-outside-state.md)
- [No uplink could start again after the server changed its folder or its user](uplink-restart-after-chdir.md)
- [A hang's mark stopped re-running once it was widened backwards](widened-slow-step-fails.md)
- [Widening took a good mark's guarantee away, for good](widening-voids-guarantee.md)
- [Of two widenings at once, the mark opened only one](widenings-race.md)

## Wrong answers

- [A server's patch passed though it took an input sooner, before the window](input-taken-sooner-passes.md)
- [A dead word of Lua's hides a change to a block that no plain pointer leads to](dead-word-hides-a-block.md): **open**
- [A patch with a new field passed though it differed for a moment before the window](brief-difference-passes.md)
- [After an outage, a list took a mark's age from its room's calendar](outage-leaves-rooms-date.md)
- ["Share full" was said at 72%](share-full-beside-new-disks.md)
- [A recorded server read an asset in place of another file of its name](asset-hides-a-namesake.md): **partly fixed**
- [An unchanged server "Differed" from its mark of 0.3.0, by its locks](older-locks-differ.md)
- [A pointer to a deleted object made a harmless patch differ](stale-pointer-differs.md)
- [An untyped pointer to freed memory made a harmless patch differ](untyped-stale-pointer-differs.md)
- [A changed file that the room read by another name was not tried](changed-file-by-another-name.md)
- [The page replaced an unseen edit, and lost or hid other things](page-loses-edits-and-answers.md)
- [A patch's counter outside the world started again in each interval](outside-counter-identical.md)
- [`status` had no warning while marks were in one zone only](one-zone-is-not-short.md)
- [`status` named a healthy recorder beside two that were cut off](healthy-recorder-called-unreachable.md)
- [A look at a patch before the window showed the original's value](look-before-the-window.md)
- [An edit to a file that a server reads was "No difference"](edited-data-file-identical.md)
- [A harmless patch was "Crashed" in a container](container-makes-patch-crash.md)
- [The doctor called a server "safe to record" that then ran at half speed](doctor-passes-slow-server.md): **partly fixed**
- [`clients` left stored screenshots out, and did not say so](screenshots-after-crash.md)
- [A library calls a weak hook of a module that was never loaded](weak-hook-from-unloaded-module.md): **partly fixed**
- [A leak that comes over a second after a leave was proved fixed](slow-leave-leak-proved.md): **partly fixed**
- [One key that is an object hides the order of a table's other keys](script-order-beside-object-key.md)
- [A local that is renamed and widened hides a change](renamed-widened-local-equivalent.md)
- [A rebase kept a queue's heap under a reversed comparator](rebase-takes-reversed-comparator.md)
- [A rebase took a moved earlier failure for the marked one](rebase-accepts-fixed-build.md)
- [A flag of an optimised main loop hides a change](optimised-flag-equivalent.md): **partly fixed**
- [Characters that move into a string hide a change](moved-chars-to-string-equivalent.md)
- [A module's function has another address in its library than in the module](module-callback-has-two-addresses.md): **partly fixed**
- [A list had a purged mark, and did not say that it could be that old](emptied-gateway-lists-purged-mark.md)
- [A server's decoder is not compared once a message has differed](decoder-behind-message-proved.md): **partly fixed**
- [A patch to an optimised main loop was equivalent, though it changed its variables](optimised-main-loop-equivalent.md)
- [A leak that was put off by one join was proved, if that player stayed](joiners-leak-proved.md)
- [A server's decoder was not compared once a value had differed](decoder-regression-proved.md)
- [A take-over gave a new client's packets to an old player](take-over-unconnects-sockets.md)
- [A patch that left a signal blocked was equivalent](signal-mask-patch-equivalent.md)
- [A server's leak that was put off by one connection was proved](server-slot-leak-proved.md): **partly fixed**
- [One more roll of the dice was proved in a game that seeds itself](self-seeded-lucky-roll-proved.md)
- [A server freed a singleton twice if it opened only the second of two modules](second-module-singleton.md)
- [Renaming or moving a server's local hid a change to it](renamed-local-hides-change.md): **partly fixed**
- [A recovered mark that diverged raised no alert](recovered-divergence-is-silent.md)
- [`blame` and `log` reported a crash in a server with outside jobs](outside-job-crashes-tracer.md)
- [A leak that was put off by one leave was proved, if that player had joined before the window](old-players-leave-proved.md): **partly fixed**
- [A server that was built again differed at step 0 from its mark of 0.2.0](old-mark-two-libraries.md)
- [Another file of a module's name was taken for it](module-known-by-its-name.md)
- [A check passed on a stack variable that was misspelt or removed](misspelt-stack-variable-passes.md)
- [`clients` called applied inputs lost after a client drew no frame for a while](minimised-inputs-called-lost.md)
- [A library that two modules need did not get their definitions of its names](library-of-two-modules.md): **partly fixed**
- [A patch that leaked a reference was "Equivalent"](leaked-reference-equivalent.md): **partly fixed**
- [A patch that leaked files was "Equivalent"](leaked-file-equivalent.md): **partly fixed**
- [A server's patch that takes its inputs sooner was "Equivalent"](input-order-patch-called-identical.md)
- [A take-over does not repeat an engine's `chdir` or `setenv`](engine-take-over-forgets-folder.md): **open**
- [A take-over gave an engine's static other bytes of `/dev/urandom`](engine-take-over-changes-salt.md)
- [An engine's global read as its first value in every step](engine-global-reads-first-value.md)
- [A patch whose constructor sets a variable is "Equivalent"](engine-constructor-setenv-identical.md): **partly fixed**
- [`srand` in an engine's global constructor was lost](engine-constructor-seed-ignored.md): **partly fixed**
- [An engine could not map a file outside its constructors](engine-cannot-map-files.md)
- [`each` left out the named numbers of a script's list](each-leaves-out-named-numbers.md)
- [A drain called the last holder of a released mark safe to stop](drain-forgets-released-mark.md)
- [A crash was proved by a patch to an earlier failure of the check](crash-behind-check-proved.md)
- [`clients` called a message to everybody lost for a client that had not joined](broadcast-lost-before-join.md)
- [`backup --state released` copied nothing, and exited 0](backup-skips-chosen-released.md)
- [A harmless patch "Differed" in a block that Boost.Asio had freed](asio-harmless-field-differs.md)
- [The API's `blame` took `early=1` and ignored it](api-blame-ignores-early.md)
- [A harmless patch to a script with a weak table is inconclusive](weak-table-unsettles-harmless-patch.md)
- [A new field of a rebased mark lacks what earlier steps would have put in it](rebased-field-has-no-past.md): **partly fixed**
- [A rebase leaves the new elements of a longer array as zeros](rebase-zeroes-new-elements.md)
- [A rebase does not move the elements of a container that an enum indexes](rebase-shuffles-enum-containers.md)
- [A rebase gives a script's tuned number to an entry that has moved](rebase-retunes-wrong-entry.md)
- [A rebase pairs a tuple's members by position](rebase-pairs-by-position.md)
- [A rebase accepts a build that has mended the marked failure, if an earlier one stays](rebase-loses-marked-failure.md)
- [A rebase converts a short `new[]` array as one object](rebase-leaves-short-array-small.md)
- [A rebase accepts a build that has mended a cause from before the window](rebase-keeps-latent-cause.md): **partly fixed**
- [A recorded server's modules and their libraries end in another order](modules-end-in-another-order.md): **partly fixed**
- [A batch passes over a check that was made stricter after a rebase](edited-check-passed-over.md)
- [A server's clients timed out in every long play](timeout-idles-long-plays.md): **partly fixed**
- [A rare marked failure was proved by a patch to another bug](rare-marked-bug-proved.md): **partly fixed**
- [A server's decoder was not compared in the failing step](new-input-kind-proved.md)
- [A check reads a derived class's member in place of the base's](hidden-member-misread.md)
- [A server that waits for ever was "Fixed"](frozen-server-proved.md)
- [Three regressions of the fixes to verdicts](confirmation-blames-graft.md)
- [`bisect` names a commit that only tunes an older bug into play](bisect-blames-tuning.md): **partly fixed**
- [`--full-hash` on workers was of another step](split-full-hash-of-another-step.md)
- [Many widenings made a long session unreachable](widenings-make-session-unreachable.md)
- [A verdict rests on readings that the room never took](unrecorded-readings-decide.md): **open**
- [A harmless patch differs by a line's number, a lone `#define` or an address](unmeant-differences.md): **open**
- [A hang that reads only now and then was blamed on the outside](slow-reading-hang-blamed-outside.md)
- [A released mark re-ran while the ledger waited for a slow disk](slow-ledger-opens-released-mark.md)
- [The doctor blamed the game for a call that its container forbids](seccomp-profile-fails-doctor.md)
- [A harmless edit to a script differs if the script goes by a table's order](script-order-by-address-differs.md): **partly fixed**
- [F8 said "saved" of a mark that had been released meanwhile](saved-though-released.md)
- [A byte order mark or a tab dropped a rename](renames-silently-dropped.md)
- [`rebase` kept old tuned values, and renumbered flags kept their old bits](rebase-keeps-old-values.md): **partly fixed**
- [A patch that only makes a bug rare, or puts it far off, is proved](rare-bug-is-proved.md): **open**
- [The page kept a patch's verdict across a widening](page-keeps-report-across-widening.md)
- [A confirmed list can lack a mark that another gateway has shown](other-gateway-lags.md): **open**
- [Four bugs of servers that are left](open-in-servers.md): **partly fixed**
- [Neither filter of age found a mark](older-than-misses-marks.md)
- [An old disk brings a long purged mark back, into the bin](old-disk-revives-forgotten-purge.md): **open**
- [`rebase` starts a new container empty](new-container-starts-empty.md)
- [Names were not bound, nor libraries loaded, as by the loader](names-not-bound-as-by-the-loader.md)
- [Moving a field hid a change to it](moved-field-hides-change.md): **partly fixed**
- [A check passed over a script's `__index` and `__len` functions](metamethods-read-as-nil.md)
- [A mark lacked a drop that was counted after its aftermath](mark-hides-late-drop.md)
- [With the start gone, a patch to a static can be "No difference"](lost-start-static-identical.md): **partly fixed**
- [With the start gone, a patch's own past is unknown](lost-start-hides-earlier-steps.md): **open**
- [A harmless patch differs by a union's leftovers, a copied struct or a new unit](leftovers-and-units-differ.md): **open**
- [A server's endless loop passed for the fix of a crash](known-48-hung-server-passes.md)
- [A patch was said to crash for a call that only the sandbox refuses](known-36-sandbox-crash-blamed-on-patch.md)
- [A room that was killed while it saved its crash re-ran as identical](killed-while-saving-a-crash.md)
- [A check passed on an element that is not there](index-out-of-range-is-nil.md)
- [Dropped frames were counted as one batch of no client](dropped-frames-miscounted.md)
- [The doctor called a game unsafe for the crash that its mark records](doctor-blames-recorded-crash.md)
- [`diff` missed values that no path names](diff-misses-held-values.md)
- [A released mark re-runs from holders that all missed its release](cut-off-holders-open-released-mark.md): **open**
- [A check reads a derived class's member where the game reads its base's](check-reads-derived-namesake.md)
- [Verdicts ignore capacities, and assume that disks work](capacities-and-disks-assumed.md): **open**
- [Some of a server's calls did not answer as Linux does](calls-differ-from-linux.md)
- [A check misread pointers to functions](callback-misread.md)
- [`blame` names the next line in optimised code](blame-names-next-line.md): **open**
- [`bisect` named the edge of a shallow clone](bisect-blames-shallow-edge.md)
- [`bisect` named a commit that only the recorded world made look bad](bisect-blames-harmless-commit.md)
- [A stream that only appends is said to be at its file's end](appending-stream-is-at-the-end.md): **partly fixed**
- [The API took the last of a repeated field](api-takes-repeated-field.md)
- [After "Compare afresh", blame gave other writes, and a new global could not be read](afresh-blame-loses-globals.md)
- [A check took 0 for true](zero-passes-expect.md)
- [A waiting thread kept an old constant](waiting-thread-keeps-old-constant.md)
- [A worker showed another mark's patched values, and died of an empty range](view-of-another-marks-patch.md)
- [A `uint32_t` of -1 never equalled -1](unsigned-none-never-equal.md)
- [An undo by filter exited 0 though some of its marks were purged](undo-hides-purges.md)
- [`release --undo --state lost` restored the whole bin](undo-by-state-restores-all.md)
- [`-fdebug-types-section` hid fields](type-units-hide-state.md): **partly fixed**
- [A sweep counted a rebase as a room](sweep-counts-rebases.md)
- [A rule did not own up to a session that it never saw](rule-misses-session.md)
- [A new rule marked incidents that never happened](rule-invents-incidents.md)
- [`reverse-continue` passed over a hung step](reverse-skips-hung-step.md)
- [A crash re-ran from an older record of its step, as identical](rescued-crash-keeps-older-record.md)
- [A reused request id with a new version gets 200, and changes nothing](request-id-ignores-version.md)
- [`clients` called applied inputs lost](repeated-input-called-lost.md)
- [Recovered marks stayed `failed`, or were never verified](recovered-marks-stay-failed.md)
- [`recover` "restored" marks that were there](recover-doubles-short-marks.md)
- [`rebuild` says that it has every change, and lacks one](rebuild-denies-loss.md)
- [`rebase` gave a rifle the ammunition of a shotgun](rebase-shuffles-enum-array.md)
- [A rebased mark no longer tested its bug](rebase-drops-the-bug.md)
- [A hang that went on reading was blamed on something outside the game](reading-hang-blamed-outside.md)
- [With no gateway, F8 was refused though three machines had room](press-misses-empty-recorders.md)
- [The thread that ends steps took work for waiting, and waiting for work](plain-loop-splits-frame.md)
- [`diff` and `log` started a patch late](patch-starts-late.md)
- [The web page showed a failure as a value, and old states as present ones](page-shows-old-states.md)
- [A patch that played from step 0 read back the original's file](own-room-forgets-files.md)
- [A true fix was blamed for a world that was spoilt before it played](old-cause-blames-fix.md)
- [A change to one of two namesake structs gave a false difference](namesake-struct-differs.md)
- [A misspelt name passed a check](misspelt-name-passes.md)
- [Changed state on a server's stack was "Equivalent"](main-loop-patch-equivalent.md)
- [An extra roll of the dice was proved](lucky-roll-proved.md): **partly fixed**
- [Lua entities with other first values were "Equivalent"](lua-start-state-equivalent.md)
- [Renaming a Lua function hid a real change](lua-refactor-hides-change.md)
- [An edited Lua callback got a false difference](lua-edited-callback-differs.md)
- [A coroutine that waited in another branch was "Equivalent"](lua-coroutine-other-branch.md)
- [A script that the game kept as text was never patched](lua-cached-script-not-patched.md): **partly fixed**
- [A proof had no long play that tested anything](long-plays-waived.md): **partly fixed**
- [`log` denied runs of an optimised line, and invented others](log-wrong-runs.md): **partly fixed**
- [`log` gave an engine's value of the step before](log-path-is-stale.md)
- [`log --if` of a reference always held](log-condition-always-true.md)
- [Libraries and modules were not linked as the loader would](libraries-share-private-names.md)
- [Unrelated exceptions were one group](group-merges-exceptions.md)
- [A graft misaligned a global](graft-misaligns-global.md)
- [A graft's verdict was not confirmed in the patch's own room](graft-is-not-confirmed.md)
- [A static that one build folded away was not compared](folded-static-equivalent.md)
- [A check read a flexible array as empty](flexible-array-reads-empty.md)
- [A patch's first `rand()` started afresh in a graft](first-rand-starts-afresh.md)
- [A crash that had become an exit was "Fixed"](exit-proved-as-fix.md)
- [Some eviction was not logged](eviction-not-logged.md)
- [The hooks lost registers](entry-hook-zeroes-register.md)
- [A proof was of an earlier failure than the marked one](earlier-bug-stands-in.md)
- [`each` stopped at a hole in a script's table](each-skips-script-entries.md)
- [Marks became duplicates of each other](duplicates-of-each-other.md)
- [`diff` missed a script's locals](diff-misses-script-locals.md)
- [`diff` missed bytes of no type](diff-misses-saved-bytes.md)
- [`diff` and `history` missed an object with two pointers](diff-misses-aliased-object.md)
- [Reordered captures in a game's own delegate gave a false difference](delegate-captures-swapped.md)
- [A patch to a server's decoder was "No difference"](decoder-patch-called-identical.md)
- [A crash in a step that read over 512 MiB re-ran as identical](crash-in-gap-is-identical.md)
- [A confirmed list lacks an edited mark](confirmed-list-lacks-edit.md)
- [A set was searched in another order](comparator-by-pointer-grafted.md)
- [A check saw half a frame](check-sees-half-a-frame.md): **partly fixed**
- [`blame` named an innocent line on a crash's mark](blame-skips-crash-step.md)
- [`blame` named a struct's declaration](blame-names-declaration.md)
- [`blame` lost the line that read a value](blame-loses-reading-line.md)
- [`blame --all` left out writes before the window](blame-all-omits-writes.md)
- [Workers gave a batch other verdicts than the command did](batch-shares-old-window.md)
- [A library's constructors ran after the program's](library-set-up-runs-late.md)
- [A fix in a server's shared library was not linked](library-patch-not-linked.md)
- [A copied server was linked from a later build's code](copied-server-gets-later-code.md)
- [A patch to set-up at first use could be `identical`](lazy-set-up-unseen.md)
- [A false "Differs" if a reordered base is reached before its subclass](base-reached-first.md)
- [A patch that tests a new field of a dead value for one number can be proved](made-up-field-of-a-dead-value.md)
- [A pointer to `fire<5>` passes for one to `fire<3>`](pointer-to-another-instance.md)
- [In a check, a pointer to a wide text is unequal to that text](pointer-to-wide-text-in-a-check.md)
- [What a union's other member left behind is a difference](union-stale-bytes.md)
- [A change in a block that only an offset leads to could be missed](block-behind-an-offset.md)
- [A patch that only puts a bug off, or makes it far rarer, is proved](bug-put-off.md)
- [State that a callback writes was taken for a constant](callback-writes-missed.md)
- [A gateway on the smaller side of a split shows what has since changed](smaller-side-shows-old-facts.md)
- [A widening that was never acknowledged shows as its mark's window](unsaved-widening-is-shown.md)
- [A misspelt name of an enum's value is unequal in silence](check-misspelt-enumerator.md)
- [A check ordered two enums by the alphabet](check-orders-enums-by-alphabet.md)
- [`tostring` of a pointer gave its target's contents](check-pointer-text-is-no-path.md)
- [Static members of a counted class template are paired by their number](counted-static-members.md)
- [A difference or a crash that only the hand-over caused was put down to the patch](difference-that-the-hand-over-made.md)
- [A duration was taken for a position in the game's map](duration-key-taken-for-position.md)
- [An array's end was taken for the raw memory that follows it](end-before-raw-memory.md)
- [A changed event in a queue was inconclusive if events have a pointer](event-queue-doubted.md): **partly fixed**
- [A kept Lua function was not seen to be stale if its code lived on elsewhere](kept-function-from-a-changed-slot.md)
- [What a library keeps for the game is not all compared](library-settings-not-compared.md): **partly fixed**
- [Following a script's writes missed a moving variable, and took reads for writes](lua-writes-followed-too-far.md)
- [A pointer to a new constant was taken for the end of the one before it](new-constant-taken-for-an-end.md)
- [A pointer to the member after an array was taken for that array's end](next-member-taken-for-an-end.md)
- [A game that orders by address made a scratch allocation a difference](ordered-by-address.md)
- [A patch may use the result of a call that the original throws away](patch-uses-originals-call.md)
- [A mark whose copies were all destroyed was no longer listed once the gateways restarted](lists-that-mislead.md)
- [A look-up opened a widened mark with an earlier window](new-registrar-hides-a-widening.md)
- [A proof's plays took a file from before the window not to be there](plays-forget-older-files.md)
- [A proof's plays met files and locks that were not there](plays-meet-guards-that-are-not-there.md): **partly fixed**
- [A proof waived its play from step 0 if that was cut short](proof-waives-step-0.md): **partly fixed**
- [A patch that only adds a comment was proved, since a reload changed which function is which](reload-changes-function-identity.md)
- [A comment was proved, since a reload changed the order of `pairs()`](reload-changes-order.md)
- [A script's state that is set by an index passed for a constant](reload-resets-by-index.md)
- [A number whose meaning a patch changes was a difference](renumbered-define.md)
- [Half a fix was proved if the bug could also come by a slower way](slower-way-hides-a-trigger.md): **partly fixed**
- [A changed static was missed if it was first used at or after the first difference](static-first-used-after-the-fix.md): **partly fixed**
- [A reshaped struct differs if its bytes are kept in a string or in wider numbers](struct-copied-into-text.md)
- [A hash table keyed by a union, a variant, an optional or a container was paired by its order](table-keys-paired-by-order.md)
- [A tag in a typed pointer to zeros was not seen](tag-in-typed-pointer.md)
- [A wide literal was known by its first letter](wide-literal-known-by-first-letter.md)
- [A hang's fix was no longer proved once its mark was widened](widened-hang-not-reproduced.md)
- [An aliasing shared_ptr undid --ignore](alias-undoes-ignore.md)
- [A re-run's view ignored the parameters of the other views](api-ignores-parameters.md)
- [The API's `inspect` showed another step than the command's](api-inspects-another-step.md)
- [An array behind a plain pointer had elements that do not exist](array-has-phantom-elements.md)
- [A check compared an atomic duration by its count](atomic-duration-by-count.md)
- [`batch` passed over a linked folder, and passed](batch-skips-linked-folder.md)
- [Bytes after a C header were not all compared](bytes-after-a-header.md)
- [A changed struct's array of bytes was not compared if two routes led to it](bytes-with-two-routes.md)
- [A patch's unrecordable call hid behind one that its room allowed](call-hides-behind-allowed-import.md)
- ["No difference" was said of a patch that changes steps before the window](change-before-the-window.md)
- [Checks misread atomics, durations, an enum's other names and Lua's objects](check-atomic-is-always-true.md)
- [In a check, a reference to a `bool` was always true](check-bool-reference-is-true.md)
- [A check that indexed a `char` array read `nil`, and passed](check-char-array-index.md)
- [A check read one member of a union as another](check-confuses-union-members.md)
- [An alias in one enum made two names equal in every enum and text](check-enum-alias-leaks.md)
- [A reference that a check kept for the next step was always equal](check-kept-reference-always-equal.md)
- [A check's table missed an enum by its number, and a char by its letter](check-keys-of-another-spelling.md)
- [Checks passed on broken worlds when an id was 2^63 or more](check-large-id-as-key.md)
- [A check could not tell a script's handles apart, or use them as keys](check-lua-handles.md)
- [A check misread inherited keys and rare numbers](check-misreads-more-values.md)
- [Checks misread texts and pointers](check-misreads-text-and-pointers.md)
- [Checks lost hashes that wrap round, signed ids, and what pointers used to do](check-numerals-do-not-wrap.md)
- [Checks passed on broken worlds when they used the world's objects as keys, or compared or unpacked them](check-object-as-key.md)
- [What a check had read changed when it read the same place in another way](check-reads-depend-on-each-other.md)
- [`tonumber` gave nil for a large id or a reference, and rounded a large id's digits](check-tonumber-of-large-ids.md)
- [A `void*` was never equal to a pointer to a number](check-void-pointer-never-equal.md)
- [A static that Clang keeps as a flag was compared as that flag](clang-flag-hides-value.md)
- [The web page said "identical" where the command said "Differs"](compare-says-identical.md)
- [A check's comparison was false for how its values read](comparison-of-unlike-values-is-false.md)
- [A hand-over reset a const global that play had written](const-global-loses-mutable-state.md)
- [A Lua constant passed for state, since a written table had its name](constant-taken-for-namesake-state.md)
- [Comparators, deleters, where a span points and the rounding mode were not compared](container-state-not-compared.md)
- [An edited C++ coroutine was handed its old frame](coroutine-frame-handed-over.md)
- [A suspended coroutine's varargs and temporaries were not compared](coroutine-values-not-compared.md)
- [rdtsc went backwards after a step with very many readings](counter-goes-back.md)
- [A crash that only the hand-over made go away was proved fixed](crash-fixed-by-the-hand-over.md)
- [A patch that crashes one step later was proved to fix a crash](crash-one-step-later.md)
- [A cursor in a constant table of `char` was compared as a text](cursor-in-constant-table.md)
- [The other plays left out custom kinds, leavers and the order of arrival](custom-kinds-not-nudged.md)
- [Plays had a player act after the game's own way to leave](custom-leave-then-inputs.md)
- [A patch that swapped two fields was proved to fix a read of a dead value](dead-values-lost-in-a-hand-over.md)
- [An `optional`, `variant`, map or array of `ostringstream` or `runtime_error` was not compared](declared-class-not-compared.md)
- [The doctor called a game unsafe for using another file's thread_local](doctor-extern-thread-local.md)
- [The doctor called a diverging mark's game safe](doctor-like-says-safe.md)
- [A crash in `draw` was blamed on a step](draw-crash-blamed-on-step.md)
- [A check compared durations of different units by their counts](durations-compare-by-count.md)
- [A check took a pointer into an array for a list of one](each-sees-one-element.md)
- [`build=` with no value answered `identical` for the recorded build](empty-build-parameter.md)
- [An option with an empty value took the next option for its value](empty-value-swallows-next-option.md)
- [A pointer just past an array was followed as an element](end-pointer-followed.md)
- [Adding an enumerator was a difference, if a value had a second name](enum-range-marker.md)
- [A look-up left out a widening when one machine was down and two were late](export-lacks-widening.md)
- [A re-run or export right after a widening lacked it](export-outruns-widening.md)
- [A failure after a player's last action was missed or dropped](failure-after-last-action-dropped.md)
- [In a check, every field of a struct of unknown type was nil](field-of-a-text-is-nil.md)
- [`find --to` skipped its mark if a gap came after it](find-skips-mark-before-gap.md)
- [A dead Lua coroutine passed for one that had yet to start](finished-coroutine-not-seen.md)
- [Half a fix was proved if the game's guard was a folder or a link](folder-guard-always-free.md)
- [`rerun FILE` opened an earlier mark, and could hide a crash](folder-opens-earlier-mark.md)
- [An object that only the patch freed was passed over, once the heaps had parted](freed-in-one-world.md)
- [A mark stayed "unreachable" after all its holders were given up](given-up-stays-unreachable.md)
- [A pointer to a header hid the fields in its padding](header-pointer-hides-bytes.md)
- [`history` missed changes](history-misses-changes.md)
- [`inspect`, `history` and `each` left out virtual bases, and all but the first element of some heap arrays](history-misses-hidden-parts.md)
- [`history` missed changes of heap bytes, and of an array that two fields point to](history-misses-pointed-to.md)
- [`--ignore`, or a function's constant, hid real state](ignore-hides-shared-state.md)
- [Importing one mark gave its session's other marks a false "No difference"](import-turns-verdict.md)
- [No other play had an input and a leave of one player in one step](input-then-leave-never-played.md)
- [JSON kept one entry of a Lua table whose keys are handles](json-drops-lua-entries.md)
- [In a check, a script's key with a zero byte was cut short](key-with-a-zero-byte.md)
- [A re-run that was killed or paused from outside was blamed on the game](killed-player-diverged.md)
- [A patch's new file was guessed to open, so a patch that crashes was proved](known-20-new-file-opens.md)
- [An enum of 2^63 or more read as a negative number](large-enum-read-as-negative.md)
- [A patch that raises `heap_bytes` was said to crash](larger-heap-still-crashes.md)
- [In a split, one side undid a drain while the other called the recorder safe to stop](larger-side-says-safe.md)
- [The action that crashed was taken for a leave, and left out of the long plays](last-action-taken-for-leave.md)
- [A waiting `drain` could overrule an undo that had been acknowledged](late-done-overrules-undo.md)
- [On a perfect network, a slow client's messages were called late](late-message-in-order.md)
- [A later call of the patch's hid its first difference](later-call-hides-difference.md)
- [A true fix failed in a room whose step number had leapt over the end of a timer](leap-fails-a-true-fix.md)
- [`#` of a reference to a text was 1](length-of-referred-text.md)
- [A one-letter literal differed when the patch edited the literal beside it](letter-differs-by-its-neighbours.md)
- [A true fix was inconclusive because "the game depends on where its code lies"](literal-write-blames-addresses.md)
- [Half a fix was proved, since a lock file was always free in other plays](lock-file-always-free-in-plays.md)
- [A game that locks its log got no verdict on some patches, and no proof](lock-hides-readings-from-patch.md)
- [Plays that ended at a file were taken for passes](long-plays-cut-short.md)
- [After a split of an hour, the smaller side took itself for the whole cluster](long-split-two-clusters.md)
- [A script's patch that only made garbage was a difference](lua-garbage-differs.md)
- [New state was handed over without its past](lua-key-by-helper.md)
- [Lua keys that look alike were paired by their addresses](lua-keys-paired-by-address.md)
- ["No difference" for a script's patch that calls os.execute](lua-patch-calls-system.md)
- [The values of a map were read at the wrong place if they were packed or held a SIMD vector](map-of-simd-or-packed.md)
- [A mapped file kept a patch that changes a small struct from taking over](mapped-file-blocks-hand-over.md)
- [A machine that refused memory made a good mark `diverged` or `failed`](memory-refusal-called-diverged.md)
- [Statics and anonymous unions were paired by their order or a bare name](namesake-statics-and-unions.md)
- [A leave that only moved the dice was repeated, and two that each set a bug off were not](needed-leave-misjudged.md)
- [A patch that dropped a shared_ptr's deleter got no verdict](new-deleter-no-verdict.md)
- [A patch that only adds a destructor was said to crash](new-destructor-crashes-hand-over.md)
- [A new field or global was handed the value of a removed one](new-field-takes-removed-ones-value.md)
- [A patch that added a string field changed what a stale index read](new-string-field-cures-a-stale-index.md)
- [The web page showed one step's or path's values as another's](old-values-shown-as-current.md)
- [A patch that e554561 built was said to differ on a newer build's mark](older-patch-differs.md)
- [With `--step`, "No difference" was said though earlier steps were untried](one-step-skips-earlier-ones.md)
- [An opaque struct with a namesake was unknown if its functions were in a namespace or a class](opaque-struct-functions-in-a-scope.md)
- [An opaque struct was read as its namesake in another file](opaque-struct-namesake.md)
- [With `-flto`, an opaque struct with a namesake was unknown](opaque-struct-with-lto.md)
- [With an option before the command, an empty option still swallowed the next](option-before-command-swallows.md)
- [Every patch was inconclusive if the game itself made an unrecordable call](own-call-blamed-on-patch.md)
- [A saved state of another length was no difference, if the patch changed any type](own-memory-longer-state.md)
- ["No difference" for an engine's patch that draws one more number](own-memory-rand-not-compared.md)
- [The web page showed four kinds of value wrongly](page-shows-wrong-values.md)
- [The API called a patched world verified](patched-world-called-verified.md)
- [A name that two values have was silently read as one of them](path-picks-a-namesake.md)
- [A pause was blamed on a check, on a game that prints, or on a caller](paused-check-is-blamed.md)
- [A plain difference in a static was inconclusive](plain-statics-in-doubt.md)
- [A signal as a player started, or a frozen cgroup, was blamed on the game](player-disturbed-at-its-start.md)
- [A proof's plays had a disk that no room could have](plays-disk-cannot-be.md)
- [A true fix was said to fail, in plays that no room could have](plays-that-cannot-happen.md)
- [A pointer stayed behind when a subclass's zeroed members were swapped](pointer-into-zeroed-subclass.md)
- [A set of pointers to values that look alike was a false difference](pointer-keys-that-look-alike.md)
- [A pointer to another global passed as the same, if the patch added or dropped one](pointer-to-another-global.md)
- [Five seeds of the simulation of changes failed](failing-seeds-of-changes.md)
- [More seeds of the simulation of changes fail](more-failing-seeds-of-changes.md): **open**
- [A recorder was left unasked, or waited for in vain](recorders-left-unasked.md)
- [An ended room's backlog kept live rooms from having a base](backlog-starves-live-rooms.md)
- [A confirmed list had a mark that had just been purged](confirmed-list-has-purged-mark.md)
- [A press from the playable client was saved in the room's next session](press-lands-in-the-next-session.md)
- [A proof and a batch did not test the hand-over](proof-skips-the-hand-over-test.md)
- [A patch was "proved in 0 other plays"](proved-in-no-other-play.md)
- [A patch that crashes, or whose check errs, in other plays was proved](proved-though-it-crashes.md)
- ["No difference" when a multiset's equal keys changed their order](queue-order-not-compared.md)
- [A check's `next` and `rawget` missed entries](raw-access-misses-keys.md)
- [Raw storage that shrinks with its value was said to lose elements](raw-storage-shrinks.md)
- [A room's own file was taken for an export, and got "No difference"](recording-taken-for-an-export.md)
- [A refused hang whose room was later killed with its uplink had no aftermath, and was said to have died there](refused-hang-has-no-aftermath.md)
- [`release` said that it had kept a mark which it had released](release-says-kept.md)
- [An edited Lua function went on running if another had its old code](reload-keeps-twin-closure.md)
- [Two Lua functions with the same code were taken for one](twin-functions-taken-for-one.md)
- [A reload that reset a script's state was put down to the patch](reload-resets-script-state.md)
- [A script's state still passed for a constant that the patch edits](reload-state-passes-for-constant.md)
- [A patch that only renamed a class got no verdict](renamed-class-no-verdict.md)
- [Swapped lambdas of one size were taken for each other](reordered-callbacks-swap.md)
- [A function or a class that took an unlinked one's address passed for it](replacement-at-same-address.md)
- [`clients` called inputs lost that the room had applied](resent-input-lost.md)
- [`prove` forgot a failure that it had seen](retry-forgets-a-failure.md)
- [A pointer kept its address when a patch changed what it is declared to lead to](retyped-pointer-keeps-address.md)
- [What follows a C game's root in its block was neither compared nor handed over](root-tail-not-compared.md)
- [`clients` took equal inputs for one that was sent again](same-input-repeated.md)
- [A widening that added nothing took "verified" away for good](same-window-never-verified.md)
- [Half a fix was proved, since its crash was put down to a second leave](second-use-taken-for-second-leave.md)
- [The vtable pointer of a second base kept its old offset](second-vtable-pointer.md)
- [Moved fields in a `make_shared<T[]>` array were a difference](shared-array-differs.md)
- [Whether two Lua closures share an upvalue was not compared](shared-upvalue-not-compared.md)
- [New sharing was not seen if the patch also changed the shared struct](sharing-of-a-changed-struct.md)
- [What a shortened array lost was not compared](shortened-array-not-compared.md)
- [Steps on a silent recorder were taken for lost, and a proof did without them](silent-history-taken-for-lost.md)
- [A slow step before the window hid a hang of the patch](slow-step-hides-a-hang.md)
- [Only the first element of a small heap array was compared, or handed over](small-array-not-compared.md)
- [A hand-over left a small subclass or a comparator in its old layout](small-subclass-hand-over.md)
- [A small subclass with no vtable was not compared](small-subclass-not-compared.md)
- [A span into a constant made all of it state](span-makes-constant-state.md)
- [With no debug information, moved fields were a difference](split-dwarf-differs.md)
- [In a split, a gateway gave a mark without its widening, and no warning](split-hides-widening.md)
- [A hang that a watchdog ended lost its instructions' results, and was blamed on something outside the game](stopped-hang-loses-its-readings.md)
- [Two tables that hold pointers gave a false "Differs"](table-order-and-pairing-too-sure.md)
- [A build differed from itself, in a session that was taken over at step 0](take-over-at-step-0-differs.md)
- [A room that took a world over lost the game's folder and variables, and its clock leapt](take-over-forgets-surroundings.md)
- [`--take-over` gave the server step 0's world, and named the marked step](take-over-serves-step-0.md)
- [A patched take-over got a world that had not been converted](take-over-with-failed-hand-over.md)
- [Globals whose symbols start with `__` or `_ZG` were never compared](unnamed-globals-not-compared.md)
- [A verdict rested on a call that failed only in the sandbox](unrecordable-patch-gets-verdict.md)
- [A subclass that no block held stopped a hand-over](unused-subclass-blocks-hand-over.md)
- [The varargs of an edited Lua function were not compared while it waited](varargs-of-an-edited-function.md)
- [A hand-over took one of a variant's alternatives for another](variant-alternatives-by-name.md)
- [The page showed another play than its verdict was of](views-show-another-play.md)
- [A patch of a Lua expression that waits got no verdict](waiting-expression-no-verdict.md)
- [Equal texts differed by their capacity, or by what follows their end](wide-string-capacity.md)
- [Memory was handed over in its old shape](widened-byte-array.md)
- [A widened mark stayed "verified" over steps that nobody had checked](widened-stays-verified.md)

## Access

- [Every recorded server had the same stack canary](one-canary-for-all-servers.md): **open for libraries**
- [Behind a proxy, one script with an expired token got everybody 429](proxy-shares-one-limit.md)
- [A recorder with a slow clock takes an expired token until it hears the keepers](slow-clock-takes-expired-token.md): **open**
- [One room can fill the share of all](one-room-fills-the-share.md): **open**
- [Old settings trust a revoked certificate](old-settings-trust-revoked-server.md): **open**
- [The doctor has no sandbox, recordings hide nothing, and the stack canary is fixed](no-sandbox-and-no-secrecy.md): **open**
- [A backup through a gateway of 0.2.0 had no revocations](backup-via-old-gateway-drops-revocations.md)
- [Requests with no token stopped all HTTP for two minutes](tokenless-requests-stop-http.md)
- [The manual's Prometheus set-up gave any server a token that purges marks](scraper-token-purges-marks.md)
- [A revoked token got answers, and its denial went to another caller](revoked-token-gets-answers.md)
- [A revoked token worked again after `recover`](recovery-revives-token.md)
- [A revoked token worked again after `rebuild`](rebuild-revives-token.md)
- [Rooms whose tokens have one name can write each other's sessions, and fill the share](rooms-share-a-token.md)
- [A holder that is restored from a backup opens a released mark](restored-holder-opens-a-released-mark.md)
- [An expired token released a mark through a slow clock, and a fast clock locked a good token out](expired-token.md)
- [A replaced disk let a revoked token release marks](new-disk-hides-a-revocation.md)
- [A released mark re-ran from a holder that had missed its release, and a held one was refused](released-reruns.md)
- [`--serve` ran a stranger's build outside the sandbox without asking](serve-trusts-released-import.md)
- [A check took gigabytes, past its limit](check-passes-memory-limit.md)
- [A worker that heard no gateway re-ran marks for a revoked token, and `revoke` did not name it](cut-off-worker-takes-revoked-token.md)
- [A drained recorder that still ran let half the machines release with a revoked token](drained-recorder-tips-the-vote.md)
- [A server's expired token read and edited marks through a gateway with a slow clock](expired-server-token.md)
- [A look-up took machines with only a mark's follow-ups for witnesses of its release](follow-ups-count-as-holders.md)
- [Idle connections with no token stopped the HTTP port](idle-connections-stop-http.md)
- [A released mark re-ran in a large fleet after restarts](large-fleet-released-reruns.md)
- [A link held an operator's token, and a tab acted for someone who had signed out](link-holds-a-token.md)
- [Released marks came back for a minute after a drain](moved-releases-are-unseen.md)
- [A recorder on a new disk served a revoked token while no gateway was up](new-disk-accepts-revoked-token.md)
- [`revoke` did not name a gateway that had not heard](revoke-omits-cut-off-gateway.md)
- [A revoked token released a mark in an evenly split cluster](revoked-even-split.md)
- [The sandbox did not limit a build's threads or its memory files](sandbox-has-no-thread-limit.md)
- [A slow machine with a gateway and a recorder voted twice on the time](shared-machine-votes-twice.md)
- [With no gateway, a slow machine with two recorders served an expired token](sibling-recorder-votes-twice.md)
- [`--serve` did not ask before it ran a session that had taken an import over](take-over-forgets-import.md)

## Hangs and crashes

- [A flood of presses under faults was refused as `share_full`](flood-with-faults-refuses-more.md): **partly fixed**
- [`tickrec record` did not pass on a request to suspend or to go on](supervisor-keeps-job-control.md)
- [`diff` took the square of a linked list's length](diff-of-a-linked-list.md)
- [A log that nobody read stopped a room's presses](full-log-pipe-stops-f8.md)
- [A connection that led nowhere, or to another server, was kept for good](connection-leads-nowhere.md)
- [An engine's static that `fread`s megabytes of /dev/urandom makes re-runs very slow](engine-static-random-table-hangs.md): **open**
- [A full third zone kept marks from moving](full-zone-stops-balancing.md)
- [The thread that ends steps hangs if it polls through a call and counts its tries](counted-poll-hangs.md): **open**
- [A drain waited for ever for released marks](drain-waits-for-the-bin.md)
- [Gateways wait for a replaced disk that had an unsaved press](replaced-disk-is-waited-for.md): **open**
- [A press of an old step waited for recorders that would never answer](old-press-waits-too-long.md)
- [A press waited for the old address of a recorder beside a holder](press-waits-for-moved-neighbour.md)
- [A press of an old step never got its answer if its holders were cut off](old-press-fetches-for-ever.md)
- [One of three recorders that was given up could not be put back](drain-cannot-be-undone.md)
- [A server's endless loop on another thread makes no hang mark](background-loop-makes-no-mark.md): **open**
- [A new cluster has no ledger if a named recorder never starts](absent-seed-stops-founding.md): **open**
- [Refused edits fill the ledger, and stop F8](refused-edits-stop-f8.md)
- [A disk with no inodes hangs F8, with no warning](no-inodes-no-warning.md)
- [`log` never ended on a hang's mark](log-never-ends.md)
- [One frozen holder made each re-run take 60 s](frozen-holder-stalls-rerun.md)
- [Locks on files and streams took all threads for one](file-lock-hangs.md)
- [A named pipe hung a server](fifo-console-hangs-server.md)
- [Signal masks were ignored](blocked-signal-misses-ppoll.md)
- [F8 waits for a minute in a room that logs thousands of runs a second](press-waits-behind-an-unpaced-log.md)
- [A disk that was replaced long ago makes a restart count as a new disk](old-replacement-stops-releases.md)
- [Some stalls in fleet runs were never explained](unexplained-stalls.md): **open**
- [A press waits for slow recorders while others are idle](slow-holders-stall-f8.md): **partly fixed**
- [`drain --undo` is refused when it alone would let F8 go on](undo-refused-keeps-f8-down.md)
- [The API gave a re-run up after two minutes, and said to try again](api-gives-up-at-two-minutes.md)
- [One bad sector keeps a recorder down](bad-sector-stops-recorder.md)
- [`batch` aborted when its output failed](batch-aborts-on-output.md)
- [`batch` ran out of descriptors](batch-keeps-soft-file-limit.md)
- [A disk that was only busy was declared failed every 17 s](busy-disk-called-dead.md)
- [`clients` did not end on a step full of one action](clients-hangs-on-repeated-actions.md)
- [A loop that waited on clock() never ended](clock-budget-hangs.md)
- [After most clocks had jumped years ahead for a moment, gateways refused every token until they restarted](clock-glitch-locks-out-for-good.md)
- [Recorders that start together on copies of one folder never meet](clones-never-meet.md)
- [A former unsent folder that could no longer be read kept all of a user's sessions from being sent](closed-folder-stops-sending.md)
- [A tiny room's core dump took 5.7 GB](core-dump-holds-five-gigabytes.md)
- [A dead name server stops F8 unless DNS is the last source of names](dead-name-server-forgets.md)
- [A debugger that attaches during a parallel loop could send a job thread astray](debugger-misleads-job-thread.md)
- [A debugger that attached during a parallel loop lost its breakpoints when the step ended](debugger-loses-breakpoints.md)
- [A debugger test failed now and then, and a debugger that attached in the timer's handler was noticed late](debugger-names-the-timers-signal.md)
- [A drain never ends beside a full zone](drain-waits-for-full-zone.md)
- [A drain that could not go on did not say why](drain-waits-in-silence.md)
- [Releases fail once edits have filled the reserve](edits-fill-the-reserve.md)
- [One empty screenshot stopped all of a room's client uploads](empty-screenshot.md)
- [A server whose signal handler called `exit` died of SIGSEGV](exit-in-signal-handler-crashes.md)
- [The live server died when another thread called an exported function](exported-call-from-thread.md)
- [An absurd allocation ended the room, though the game would have handled it](failed-allocation-ends-room.md)
- [Under `ulimit -f`, opening a room killed the server](file-size-limit-kills-server.md)
- [A gateway behind a balancer, or with another's name, is not reported to](gateway-deaf-after-failover.md)
- [A moved recorder stopped as a backup if its old machine spelt the gateways otherwise](gateway-spelling-stops-recorder.md)
- [Repair with no gateway filled the shares, and F8 was refused until one was back](gatewayless-repair-fills-shares.md)
- [One `history` took a worker out, and SIGTERM did not stop it](history-wedges-worker.md)
- [Releases failed for good after most machines were given up](lost-machines-block-releases.md)
- [A ledger that was founded as the set-up ended did not admit its gateway](new-ledger-omits-its-gateway.md)
- [A recorder's new address stalls F8 for a minute](moved-recorder-stalls-f8.md)
- [A recorder that had really moved stopped as a backup when its old machine was started](moved-recorder-stops.md)
- [A host whose first address is silent is never reached](name-with-dead-address.md)
- [F8 waited for up to 90 s when recorders were restarted into a second zone](new-zone-stops-f8.md)
- [An old folder brought back a replaced disk, and with it a retired zone](old-disk-revives-retired-zone.md)
- [A drain that no command waited for hides marks later](old-drain-hides-marks.md)
- [A restored or upgraded cluster stopped as a backup when its old machines came back](old-site-stops-restored-cluster.md)
- [One session of another user in a shared `unsent` folder kept all others from being sent](other-users-file-stops-sending.md)
- [Two drains at once could leave too few machines for F8](parallel-drains-stop-f8.md)
- [A session in a folder that had turned read-only kept all others from being sent](read-only-folder-stops-sending.md)
- [realloc(p, 0) kept its block, until the room ended](realloc-to-zero-leaks.md)
- [After a refused hang, an unpaced room filled its spool, and its uplink crashed again and again](refused-hang-fills-the-spool.md)
- [F8 stops for good once a zone is drained or renamed](retired-zone-stops-f8.md)
- [A server that kept a handle of its game died opening its second room](second-room-after-dlsym-crashes.md)
- [With a revoked token, `--send-unsent` never ended if a session with no mark was waiting](send-unsent-hangs-on-refused-token.md)
- [`--send-unsent` waited 15 minutes after a room with a revoked token had ended](send-unsent-waits-for-denied-uplink.md)
- [Under `--serve`, a server that waits for all its children never ended](served-server-never-exits.md)
- [A job that slept never woke in a room with write marks](sleep-in-job.md)
- [On a disk smaller than the budget, F8 hangs where it should be refused](small-disk-press-hangs.md)
- [A recorder wedges on a small disk, a filled one or a lowered budget, and releases free nothing](small-disk-wedges.md)
- [A server's own crash reporter did not run after a return from a smashed stack](smashed-return-skips-crash-reporter.md)
- [One patch that differed in step 0 aborted every worker](step-0-difference-aborts-workers.md)
- [A short lack of tasks deadlocks a recorder or an uplink](task-limit-deadlock.md)
- [Two machines that outlived the rest could not give those up, and hid their marks](two-survivors-refuse-marks.md)
- [Two `up` at once hang, and can leave a folder that never starts](two-ups-at-once.md)
- [`up` does not start after a drain](up-refuses-to-start.md)
- [std::locale("") ended the room](users-locale-throws.md)
- [fgetws on a file killed the live server, and fwprintf wrote nothing](wide-file-stream.md)
- [A worker played on for callers that had gone](worker-runs-abandoned-work.md)
- [F8 was never answered in a room that named only recorders, if those were in one named zone](zoned-room-without-gateways.md)

## Other promises

- [Rooms that came back from a partition had every recorder surveyed](returning-rooms-survey.md)
- [A server that calls `tickrec_parallel_for` does not link](server-lacks-parallel-for.md)
- [A real change is `inconclusive` if the patch also reshapes a struct that the game casts](cast-struct-doubts-a-change.md): **narrowed**
- [A true fix is `inconclusive` if its check fails once a lobby's player has come back](early-joiner-rejoins-closed-lobby.md): **narrowed**
- [A server's C++ library did not link if two of its files used one template](library-with-shared-template.md)
- [An early copy of a keeper's disk was not fenced](early-copy-of-a-keeper.md)
- [A recipe that never worked keeps its session listed](untried-recipe-stays-listed.md)
- [A worker that was a container's first process kept zombies](first-process-keeps-zombies.md)
- [`record --stats FILE` was written to the server's folder](stats-follow-chdir.md)
- [Every server scanned its whole world after every step](xsave-scans-the-world.md)
- [A take-over from a step with no open UDP socket sends to the recorded clients](take-over-between-maps.md)
- [A rebase kept the old seed of an engine's constructors](rebase-keeps-old-seed.md)
- [A rebase emptied what only the window's inputs use up](rebase-empties-what-window-uses.md)
- [A press was refused as "share full" while a recorder with room was down](down-recorder-refuses-f8.md)
- [Compaction uses up the room that a full disk keeps for releases](compaction-eats-release-reserve.md): **open**
- [A rebased mark held its whole session, however large](rebased-mark-pins-whole-session.md)
- [A rebase refilled what the first steps always use up](rebase-revives-first-values.md)
- [A rebase refuses a queue whose comparator was only renamed](rebase-refuses-renamed-comparator.md): **open**
- [No harmless patch got a verdict on a 0.2.0 mark of a server with a global's destructor](old-server-takes-no-patch.md)
- [An unrelated older crash kept `bisect` from naming a commit](bisect-other-crash-hides-culprit.md)
- [During the upgrade from 0.1.0, game servers could not open rooms](upgrade-stops-new-rooms.md)
- [A tuple that was widened and lengthened was paired by type](tuple-widened-and-appended-differs.md)
- [A patch that called `syslog` as it crashed was inconclusive](syslog-hides-a-crash.md)
- [No patch got a verdict on the mark of a server's take-over](server-take-over-takes-no-patch.md)
- [A request that is repeated across a gateway's upgrade gets 409](request-id-changes-in-upgrade.md): **open**
- [A rebuild went by one keeper's calendar](rebuild-takes-one-calendar.md)
- [A rebase failed if its check did not suit the build's own world](rebase-check-errs-on-own-world.md)
- [A session that a patch had taken over could not be rebased](patched-take-over-cannot-rebase.md)
- [A test of exports waited for a lead-up that was not due](lead-up-test-failed-once.md)
- [A mark stayed `short` after `recover` gave up its widening](given-up-widening-stays-short.md)
- [A nearly full cluster's backup did not fit a cluster of the same size](full-cluster-does-not-fit-back.md)
- [`backup --prune` could not free a disk with no block left](full-backup-cannot-shelve.md)
- [No harmless patch from step 0 was equivalent for an engine with a stream](engine-with-streams-inconclusive.md)
- [Edits used up the room that a full disk kept for releases](edits-use-up-room-for-release.md)
- [With Clang, a game that drew a real number could not be re-run](clang-random-real-cannot-rerun.md)
- [`bisect --good HEAD~6` ended in an error](bisect-relative-good-fails.md)
- [A true fix is doubted if its bug failed the check twice](twice-failed-true-fix-doubted.md)
- [A backup on a full disk could not be pruned](full-backup-cannot-prune.md)
- [A true fix is `inconclusive` if its bug cannot be moved](steady-inputs-prove-nothing.md): **open**
- [An export does not wait for a slow recorder](slow-recorder-makes-export-partial.md)
- [Full shares raised no alert](share-alert-stays-quiet.md)
- [A server's mark could not be rebased without its start](server-rebase-needs-start.md)
- [A server that calls `strptime` or `statfs` cannot be re-run](server-calls-not-recorded.md)
- [A recovered mark took no check if a later widening was lost](recovered-mark-unusable-after-lost-widening.md)
- [`recover` refused every missing mark while a recorder was down](recover-needs-every-recorder.md)
- [A check refused a 0 that the game takes for true](present-zero-refused.md)
- [A new global was doubted for its name](new-global-taken-for-the-librarys.md)
- [A monitor's token locked the web page](monitor-token-locks-page.md)
- [A script's local that was made global was `inconclusive`](lua-tidy-up-doubted.md)
- [With one of two zones lost, checks and patches were refused](lost-zone-refuses-verdicts.md)
- [A check with other line ends was another check](line-ends-make-another-check.md)
- [A harmless patch is `inconclusive` beside leaks, or in background work](leaks-and-background-work-doubted.md): **open**
- [With no quorum, a bin of last copies holds up F8](last-copies-hold-up-f8.md): **open**
- [A full ledger refuses edits](full-ledger-refuses-edits.md): **open**
- [With a full bin and no quorum, F8 was refused at half the share](full-bin-refuses-f8.md)
- [Edits are refused with two of six recorders down, and just after a restart](edits-wait-for-keepers.md): **open**
- [A fix that changes what a server stores in a database is not proved](database-fix-is-not-proved.md): **open**
- [No fix of a crash could finish a step that goes on to read](crash-fix-cannot-finish-step.md)
- [A generated file stranded `bisect` on another commit](bisect-stranded-by-generated-file.md)
- [`bisect` left a submodule at an old commit](bisect-leaves-old-submodule.md)
- [`bisect` left the checkout detached when its terminal closed](bisect-hang-up-loses-branch.md)
- [A server with a Unix listener could not be taken over](take-over-stale-unix-socket.md)
- [A take-over sent to the recorded clients](take-over-sends-to-old-clients.md)
- [The routes of a mark and a session lacked `drops`](show-has-fields-that-route-lacks.md)
- [A profiler no longer found a game's names](profiler-loses-names.md)
- [A peek did not wait, and a second group replaced the first](peek-does-not-wait.md)
- [The web page lost some messages and answers, and did not fit a narrow window](page-has-rough-edges.md)
- [`log` could not index a vector](log-cannot-index-vector.md)
- [A batch that could not run left the last green JUnit file](junit-stays-green.md)
- [A full zone keeps spare copies, and a recorder over its budget](full-zone-keeps-spares.md)
- [A full ledger gives no warning](full-ledger-no-warning.md)
- [One half-broken worker failed batches, hung re-runs and kept marks unverified](failing-worker-fails-batch.md)
- [The bin cannot be emptied with any recorder down](bin-not-emptied.md)
- [A killed room's widened mark was never verified](widened-kill-mark-never-verified.md)
- [A level load briefly filled the disk of the unsent folder](level-fills-unsent-disk.md)
- [A hang after a large read re-ran as identical](hang-after-large-read.md)
- [A crash after a stall re-ran as identical](crash-after-stall.md)
- [A check's count by a byte is an error if the table has a one-letter field](check-byte-taken-for-a-letter.md)
- [An engine's steady clock can go back in a room that is opened from a `world_file`](engine-clock-goes-back.md)
- [A heavy step goes unhashed if the room has no idle time after it](heavy-steps-go-unhashed.md): **open**
- [A step that reads over 48 MiB cannot be marked, and a room's later crashes get no mark](large-read-is-a-gap.md)
- [Many patches get no verdict on a mark after 20 minutes](no-verdict-on-late-marks.md)
- [An import that a room of e554561 allowed ends a proof's plays](older-room-allowed-unseen-call.md): **open**
- [A game's own way to join is still repeated if the failing step has one](own-join-in-the-failing-step.md): **open**
- [A game's own way to leave is still repeated if the failing step has one](own-leave-fails-later.md): **open**
- [Other padding in an array behind a plain pointer hides a later difference](padding-hides-a-difference.md)
- [Searches stayed slow after a fleet's faults had ended](searches-slow-after-overload.md): **open**
- [`status` does not warn of a worker that cannot be called](unreachable-worker-no-warning.md)
- [What a client drops is listed nowhere if it never reaches the uplink again](unreached-client-drops-unlisted.md): **open**
- [No patch could be tried on a game with a global that is aligned to 2 MiB](aligned-global-blocks-patches.md)
- [Two sound checks are errors](check-refuses-plain-lua.md)
- [A test of the list's focus failed once under load](focus-test-failed-once.md): **partly fixed**
- [Pages of the manual contradicted each other, and some defaults were guarded only by a warning](manual-contradictions.md): **partly fixed**
- [Write marks could add over 2 ms to a step by design](marks-pass-two-ms-by-design.md): **partly fixed**
- [A proof's fifth long play repeated a game's own way to leave](own-leave-repeated.md): **partly fixed**
- [A script's 0 could not be compared with false](scripts-zero-refused-beside-false.md)
- [A fault from which the server recovered made a crash mark of its clean end](recovered-fault-makes-crash-mark.md)
- [A press is refused as "share full" while the shares are under 80% full in all](share-full-with-room-elsewhere.md)
- [A room that took over found its files cut short, missing or read-only](take-over-copies-are-not-whole.md)
- [A room that took over from a read-only folder could write nothing](take-over-from-read-only-folder.md)
- [A root with spare room in its block could not be handed over once any struct changed](zeros-after-the-root.md)
- [A room that restarted on its forwarded port never got a frame or a screenshot](advertised-port-taken-for-good.md)
- [The manual's alerts on the share stayed quiet while every F8 was refused](alerts-quiet-while-f8-refused.md)
- [A game with a zeroed global that is aligned to 64 KiB could not open a room](aligned-global-refused.md)
- [A game's streams gave wrong positions, or lost bytes](append-position.md)
- [`ftell` on a stream that only appends ignored an earlier `fseek`](append-stream-ignores-seek.md)
- [Two of the audit's checks rejected a right verdict](audit-rejects-crashed.md)
- [A true fix was not proved in a game that looks for its folder, or uses `mkstemp`, as it saves](autosave-folder-blocks-proof.md)
- [The one file that the manual says to back up could not make tokens](backed-up-key-is-not-enough.md)
- [A gateway did not say that its `web.pem` was bad](bad-web-certificate-unnamed.md)
- [`batch --workers` failed while the gateways were down](batch-workers-needs-gateway.md)
- [A burst of rooms with no gateway put up to twice the average on one recorder](burst-makes-hot-spot.md)
- [Three tests of capture had been loosened](capture-tests-were-loosened.md)
- [The mirror read a lent world's table of blocks while the room filled it](lent-world-races.md)
- [A check ran out of memory for messages that it did not read](check-pays-for-unread-messages.md)
- [A silent or late recorder's screenshots were taken not to exist](clients-silent-recorder.md)
- [A mark made by command said that nothing was dropped](command-mark-hides-drops.md)
- [A constant that views a variable was taken for written](const-view-counts-as-written.md)
- [The original's constructors had less scratch than the patch's](constructor-scratch-blocks-hand-over.md)
- [A game's constructors acted on the disk twice](constructors-run-twice.md)
- [The doctor called a game safe whose every F8 was answered `cannot_rerun`](doctor-misses-raw-syscall.md)
- [The doctor said `safe` for a step that leaves a gap, and for a config that it had not tried](doctor-safe-for-what-it-did-not-try.md)
- [`down` from another container kills unrelated processes](down-kills-a-stranger.md)
- [A duplicate was given the bytes of the file that it replaced](dup-gets-closed-files-bytes.md)
- [An ended room's uplink kept the port that the next room's clients were sent to](ended-uplink-keeps-forwarded-port.md)
- [An F8's screenshot was dropped before a routine one](f8-screenshot-dropped-first.md)
- [A routine screenshot of the same step was shown in place of the F8's own](f8-screenshot-hidden.md)
- [Frames were lost behind F8's screenshots, with no drop listed](f8-screenshots-push-out-frames.md)
- [A game's rounding mode was forgotten after each step](float-mode-forgotten.md)
- [No port that is forwarded to or from loopback connects](forwarded-port-never-connects.md)
- [Once edits filled their part of the recorders, edited marks were never repaired](full-edits-stop-repair.md)
- [A gateway that could not reach its own advertised address could not mark or widen over HTTP](gateway-cannot-reach-itself.md)
- [A hang's mark had no backtrace](hang-mark-without-backtrace.md)
- [`history` missed a pointer's new target if that had the old one's path](history-misses-new-target.md)
- [`batch --workers` and the API split a path to ignore at its comma](ignore-with-a-comma.md)
- [A large export could never be imported over a slow link](import-gives-up-on-slow-link.md)
- [`init` ignored settings that were given as variables](init-ignores-variables.md)
- [The API's `inspect` of a step with many messages blamed the worker's protocol](inspect-answer-too-large.md)
- [A wait in a job's OutsideWorld scope ended with EINTR](job-alarm-cuts-waits-short.md)
- [A kill's mark showed an earlier hang's backtrace](kill-mark-has-old-backtrace.md)
- [A widened mark stayed unverified if its earlier window's proof was stored last](late-proof-leaves-mark-unverified.md)
- [A second leave was held against the fix of another bug](lingering-leaver-held-against-fix.md)
- [A cut-off gateway made `tickrec mark` say that kept steps were gone](lone-gateway-denies-steps.md)
- [A lowered budget moved no mark off the only recorder of a third zone](lowered-budget-in-lone-zone.md)
- [A game's mapped file turned to zeros](mapped-file-zeros.md)
- [A press from another thread, during the step that met an obstacle, was shortened with no reason](mid-step-press-has-no-reason.md)
- [A note that was not UTF-8 lost good letters too](note-loses-letters.md)
- [A proof's long plays repeated a game's own way to join](own-join-is-repeated.md)
- [The package lacked the seccomp profile that its manual names](package-lacks-seccomp-profile.md)
- [The web page could not open an element of a Lua list, and dropped `::` from a command](page-breaks-paths.md)
- [The web page threw on a report with no patched part](page-dies-on-unrecordable-patch.md)
- [While three machines were silent, the web page could edit no mark](page-edits-stop-with-a-zone.md)
- [On the web page, unsent edits looked saved, keys acted on another mark, and small things were untrue](page-untruths.md)
- [Pages skipped a mark that was released between two of them](paging-skips-released.md)
- [`status` said nothing when only some recorders named a zone](partly-named-zones.md)
- [After a take-over, a path through a missing folder found a recorded file](path-through-a-missing-folder.md)
- [With no home that could be written, crash marks had no limit](read-only-home-crash-flood.md)
- [The simulation's referee reported the withdrawal of an acknowledged hold that was none](referee-credits-wrong-hold.md)
- [A server kept the connection of a refused caller that had gone](refused-callers-keep-connections.md)
- [A ticket that was given again could be the next to expire](reissued-ticket-expires.md)
- [On a disk that something else had filled, a release no longer made room for a press](release-frees-no-share.md)
- [A renewed room.toml lost a `recorders` line that had been added to it](renewed-room-token-drops-recorders.md)
- [A renewed room.toml lost the addresses that were added to it](renewed-room-token-loses-addresses.md)
- [A renewed room.toml kept a retired address in silence](renewed-settings-keep-retired-address.md)
- [A renewed token's file lacked the cluster's settings](renewed-token-drops-settings.md)
- [A press that was sent again was refused, though its mark was held](repeated-press-refused.md)
- [A replaced disk's old id halved its machine's vote on a claim](replaced-disk-halves-a-vote.md)
- [Nothing warned when the setting `recorders` named only retired machines](retired-recorders-in-settings.md)
- [A new build's sample was lost with its worker](sample-lost-with-worker.md)
- [`--serve` ended before the marked step of a long window](serve-ends-before-marked-step.md)
- [`--serve` could not start a server that becomes a daemon](serve-in-daemon.md)
- [The manual left out a step of the upgrade, and a library that the tarball needs](set-up-steps-left-out.md)
- [Some settings were silently taken for something else](settings-misread.md)
- [`--short-without` said that nothing would be short, given an address or a mistyped name](short-without-address.md)
- [A slow step set off the server's own handler of SIGURG](sigurg-reaches-the-server.md)
- [A slow F8's screenshot was left out of its mark](slow-f8-screenshot-not-held.md)
- [A game got wrong answers about its files](stale-file-answers.md)
- [A sender with former addresses kept a crash's mark on the disk](stale-sender-keeps-crash-mark.md)
- [Constants after a call that does not return were patched as code](table-after-abort-patched.md)
- [A room that took over had an empty `tmpfile()`](take-over-empties-tmpfile.md)
- [`--take-over` was refused for a lock that was not held](take-over-refused-for-dropped-lock.md)
- [A session that took over named its game "3"](taken-over-game-is-a-number.md)
- [`./run test` hung for ten minutes on a machine without the C library's symbols](tests-need-libc-symbols.md)
- [`token` replaced a room's list of servers without a word](token-drops-a-list-in-silence.md)
- [`status` is quiet while every F8 is refused](uneven-shares-no-warning.md)
- [`status` was quiet while no recorder could be called](unreachable-recorders-no-warning.md)
- [`up` erases edits to its settings, and overwrites a studio's](up-discards-settings.md)
- [`tickrec up` forgot its ports, so a folder and its copy could swap them](up-forgets-its-ports.md)
- [`tickrec up` left its servers running when its terminal closed](up-outlives-its-terminal.md)
- [`tickrec up --data` failed with "At Most 1 required but received 2"](up-rejects-flags-obscurely.md)
- [`status` did not name a recorder that lost only large packets](large-packets-lost.md)
- [Prometheus refused a gateway's certificate by its full name](certificate-lacks-long-name.md)
- [`tickrec record` took a second signal for an echo](signal-taken-for-an-echo.md)
- [A gateway that no recorder finds](gateway-that-nobody-finds.md)
- [A worker whose settings named only a retired gateway verified nothing](worker-calls-only-retired-gateway.md)
