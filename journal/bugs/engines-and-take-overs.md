# Fourteen bugs of engines that own their memory, lost starts and take-overs
Kind: re-run. State: partly fixed.

**Found by** a model tester at f9183b62, with folder recordings. Each passed with its trigger left out. The causes are from reading, below `src/`.

Their own files say what became of [1, 2 and 6](restored-engine-gets-stale-answers.md), [3](global-constructor-reads.md), [4](outside-thread-is-inside.md),
[5, 9, 12, 13 and 14](taken-over-engine-lacks-answers.md) and [7](lost-start-static-identical.md). Only 7 and a part of 3 are open.

## Saved marks that do not re-run, and wrong verdicts

1. **pack-file-second-level** (B2). An engine reads each level from one pack file, and `load` reads the current level ("Fill caches in `load`").
   After the first level, `rerun`, `inspect` and `diff` exit 2, "reads from levels.pak what the live room did not, while loading", though the start is kept.
   The file is 600 kB and never changes, so this is not K17. Cause: format/first_answers.cpp, `take_new`, keeps a file's bytes only from the first step that read any.
   An error in `load` also misses `run_plain`'s fall-back to step 0. Fix: keep later, non-overlapping runs.
2. **load-gets-stale-file** (B2, B9, P2). A settings file is edited and hot-reloaded in step 200, and `load` reads it too. The restored engine gets the *first* text.
   `inspect` and `diff` fail, and with the start gone `rerun` says "Diverged". A patch that starts to use the setting is **"No difference", exit 0**; live rooms end at 9000 and 9202.
   Cause: `take_new` keeps only first answers, and only the original's hashes vouch for them (rerun/replay/first_answers.cpp, `note_what_statics_ask`). Fix: the latest answer before the checkpoint.
3. **global-constructor-reads** (B2, R12, P2, R16). An engine's global is made from `getenv`, a file or `arc4random`. Nothing records that, so marks diverge.
   For `getenv` the doctor says "safe". A patch that starts to use the global is **"No difference"**; live rooms end at 2700 and 3306. K18 admits only `cpuid`.
   Cause: game/runtime/calls.cpp:88 runs constructors in `kLoad`, where `is_playing` is false.
4. **outside-thread-is-inside** (B2; game-runtime.md: "A thread that starts in an OutsideWorld scope stays outside the world"). In an engine such a thread counts as inside while any step runs.
   Its `rand()` draws from the world's generator, and its file calls race with the step's in the unlocked GameIo. Seen once.
   Cause: game/runtime/process.hpp:106, `owns_its_memory() || is_in_call()`.
5. **taken-over-engine-marks-fail** (B2, W13). After `--take-over` of an engine whose `load` or static reads a file, a saved mark of the new session does not re-run. Two causes:
   sdk/room/live_room.cpp calls `game_.resume()` before any log is attached; and game/io/live_io.cpp:32 flags a step for first answers only if an earlier call was made, so the first step's are not kept.
6. **load-reads-own-file** (B2, R12). `load` reads a cache file that the engine wrote and read back in `create`. Every command exits 2, with the start kept too.
   Cause: format/first_answers.cpp, `can_be_given_again`, wants `version == 0`. limits.md promises "All that set-up read".
7. **lost-start-static-identical** (B9, P2; an ordinary game). `static const prize = min(players * 10, 100)` is set in step 1, and the patch has `* 5`. With the start: "Differs" at step 2900, in the window.
   With the start gone: **"No difference", exit 0**. Cause: rerun/trial/late_set_up.cpp, `try_filling_again`, lets a refill from the window's state stand in for the lost step. Near K22, but a static.

## Wrong answers

8. **diff-misses-saved-bytes** (C1). `diff` says "No value differs", exit 0, for an engine with no `Saved` (optional), or for bytes saved after that struct.
   Cause: rerun/causes/value_changes.cpp walks only typed values. The verdict's comparer has "(saved state)" for these.
9. **take-over-redraws-static** (B10; "A static's initialiser also gets its old random numbers"). A take-over draws `static salt = rand()` anew, and silently plays another game.
   Cause: rerun/trial/serving.cpp:78 gives a take-over no first answers. The doctor calls this engine unsafe, though the manual allows it and its marks re-run.
10. **log-path-is-stale** (C3). In an engine, `log ... distance` prints the value of the step before (2547 for 2550), with no warning. A path leads to the saved bytes; `blame` refuses for that reason.

## Refused, though the manual says that it works

11. **take-over-stale-unix-socket** (T7, W13). A server with a Unix listener (`unlink`, `bind`) that ended without removing it cannot be taken over: "Address already in use".
    Cause: sdk/server/real_socket.cpp, `open_port`, binds the recorded path. (An earlier tester's lead.)
12. **served-load-reads-real-disk** (W13). Under `--serve`, `load` reads the real disk. Without the file: "this build is not deterministic". live_room.cpp resumes with LiveIo.
13. **served-patch-lacks-answers** (W13, B10). `--serve --build` stops in its first step if a static read a file. serving.cpp:78, `patch == nullptr`.
14. **rebase-refuses-engine-static** (P15). `rebase` onto a build that `rerun` calls identical says "the patch reads ... what the live room did not", from step 0 too.
    Not traced. rerun/rebase/new_session.cpp also copies no first answers, so mend both.

## Leads

- An engine's own threads are let through by the room (game/loader/obstacles.cpp:81), though the manual and the doctor forbid them. Two that read files corrupted the heap, and a thread's steady clock went back 250 times in 3,701 looks. Seen once each.
- A function's `static const auto start = steady_clock::now()` in an engine diverges, though journal/bugs/own-memory-lazy-static.md names "a start time". The doctor finds it. [Fixed](static-start-time-diverges.md).
- `log` said "No line 28" of a step's last line, `tickrec::send_message(...)`, at -O1.
- A take-over of a server at its F8 step never answers that press.
- Read only: `clients` may call a broadcast "lost" for a client that showed step 0 while it loaded (matcher.cpp, `recorded_through`).
- Passed: two take-overs in a row of a server with outside jobs, background work, timers, TCP and UDP threads, and a re-run of the first; `prove`, `find` and `history` on an engine with no start.
- Not run: a cluster, workers, faults under load, and the client library (only read).
