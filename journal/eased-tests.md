# The faults that eased tests hid

## The problem

To get 0.2.0 through CI, [many tests were changed](changed-fault-tests.md) to wait for, retry or assert a fault that users meet. A model that wrote none of those changes, and none of 0.3.0's fixes,
looked for a strict test of each such fault, and wrote those that were missing.

To put the old tests back was not tried. They met their faults by chance, so they would fail now and then and prove nothing when they passed.
The eased tests stay, for what else they check. Each test below forces its fault with a proxy, a pause, a cut or simulated time.

## The tests

"Open" means that the test is expected to fail.

| | What was eased | The fault | Its strict test | State |
|---|---|---|---|---|
| E1 | Exports, lists and re-runs are repeated until all answer in time | An export lacks a slow holder's uploads, and exits 0 | `test_an_export_admits_that_a_silent_holder_may_have_uploads` | Fixed |
| | | It does not wait for that holder | `test_an_export_waits_for_a_slow_recorder` | [Open](bugs/slow-recorder-makes-export-partial.md) |
| | | A released mark re-runs if the ledger is slow | `SlowDisks.OpenNoReleasedMark`, `WithoutGateways.AReleasedMarkIsRefusedThoughTheLedgerWaitsForSlowDisks` | Fixed |
| | | A re-run misses a slow holder's waypoint or split points | None: that only costs time | Chosen |
| E2 | A revocation spreads the time before servers are killed | A slow recorder hears the time only with a new entry | `test_so_does_one_that_has_heard_the_time_with_no_new_entry` | Passes |
| | | One that has not heard takes an expired token | `test_and_one_that_has_never_heard_the_keepers` | [Open](bugs/slow-clock-takes-expired-token.md) |
| E3 | Expected failures became assertions of the present verdict | A rarer bug or a far limit is proved | The two old tests, in `test_open_proofs.py` | [Open](bugs/rare-bug-is-proved.md) |
| | | A patch that relies on its own past is said to crash | `test_a_patch_that_relies_on_its_own_past_is_not_said_to_crash` | Fixed, but [open](bugs/lost-start-hides-earlier-steps.md) if the start is gone |
| | | A harmless patch differs | `test_unmeant_differences.py`, and three tests of `test_open_verdicts.py` | [Open](bugs/unmeant-differences.md), [all](bugs/leftovers-and-units-differ.md) |
| | | A proof rests on an allowed call's result | `test_nor_one_that_rests_on_what_an_allowed_call_gives` | [Open](bugs/unrecorded-readings-decide.md) |
| E4 | The simulation excuses a wait for a blank copy | With no gateway, a stranger joins after the first mark | `Fencing.TheFirstMarkEndsASetUpThoughNoGatewayRuns` | Fixed |
| | | It does while the set-up has had no quorum | `OpenBugs.DISABLED_AStrangerTakesNoMark…` | [Open](bugs/what-no-server-can-know.md) |
| E5 | Faults start once keepers are seated and every copy is known | A fault in a cluster's first seconds loses a mark | `NewCluster.KeepsAMarkThoughTwoOfItsHoldersAreWipedAtOnce`, at 13 moments | Passes |
| | | A mark that loses every copy is not listed as lost | `Operations.AMarkThatLosesEveryCopyWhileNoGatewayRunsIsListedAsLost`, `EarlyMoments.DISABLED_AMarkOfOneHold…` | Fixed, but [open](bugs/what-no-server-can-know.md) with no quorum, or with no gateway and no later hold |
| E6 | Changes wait for a leader | An edit is refused after a restart, though all are up | `EarlyMoments.DISABLED_AnEditIsTakenOnceStatusShowsAllUpAfterARestart` | [Open](bugs/edits-wait-for-keepers.md) |
| | A backup waits for a crashed room's uplink | None: the test had wiped the disks while that was still saving | | |
| E7 | A lull among a server's inputs | A true fix is not proved on steady inputs | `test_a_fix_is_proved_on_inputs_that_no_shift_changes`. It is of a game, and no server has one | Fixed |
| | | Nor is one with new state, or a timer's | Two tests of `test_open_proofs.py` | [Open](bugs/steady-inputs-prove-nothing.md) |
| E11 | The page's tests have one gateway | The other gateway lacks an edit or a release | `EarlyMoments.TheOtherGatewayHasEachEditAndReleaseAtOnce`. It asks as the page does, but has no browser | Passes |
| | | It lacks a new mark | `EarlyMoments.DISABLED_AConfirmedListHasAMark…` | [Open](bugs/other-gateway-lags.md) |
| E12 | Rooms await hashes, and `finish` gets two minutes | `finish` gives up on a large world's press, which is lost | `test_its_press_is_saved_though_the_room_gives_up_waiting` | Passes: the mark is saved later |
| | | Heavy steps go unhashed | `test_heavy_steps_with_no_time_between_them_are_all_hashed` | [Open](bugs/heavy-steps-go-unhashed.md) |
| | Other limits are 120 s | A command is slow | None: it is a matter of speed | |
| E16 | The ledger's tests have more machines or fewer faults | Two of six recorders stop edits | `EarlyMoments.DISABLED_AnEditIsTakenThoughTwoOfSixRecordersFailTogether` | [Open](bugs/edits-wait-for-keepers.md) |
| | "Must not open" became "must warn" | A released mark re-runs from cut-off holders | `test_a_released_mark_does_not_rerun_though_all_its_holders_missed_that` | [Open](bugs/cut-off-holders-open-released-mark.md) |
| | `LateEdit.IsNotStored` went | A late edit undoes a later one | `OpenBugs.DISABLED_AnEditWithNoVersion…` | [Open](bugs/what-no-server-can-know.md) |
| | A drill's gateway must only destroy nothing | It edits live marks | `OpenBugs.DISABLED_AGatewayThatWasNeverAdmittedEditsNoMark` | [Open](bugs/what-no-server-can-know.md) |
| | The lost machine's test went | A mark loses what follows its window | `test_a_mark_keeps_its_aftermath_though_its_rooms_machine_is_lost`. It has steps, where the old one had screenshots | [Open](bugs/lost-machine-takes-aftermath.md) |
| E17 | The gateway keeps its folder | Emptied recorders found a new ledger if it does not | `Founding.DISABLED_EmptiedRecordersConfirmNothing…` | [Open](bugs/what-no-server-can-know.md) |

## Tests that 0.3.0 replaced

The same model read these beside the old ones.

| Test | Change | Judgement |
|---|---|---|
| `test_web_causes.py`, `test_worker.py` | The answer has `ledger_confirmed` | As strict: its value is asserted too |
| `test_http_connections.py` | A second case, a request with a token, and one address for each idle connection | Stricter, but it had lost the case of 2,010 connections from one caller. That is back |
| `src/gateway/fencing_test.cpp`, `keepers_test.cpp` | Expected failures now run | Stricter |
| `Rebuilding.FromOneOfThree…` | It wants "may have lost changes", where it wanted the opposite | Right: the survivor cannot know. Every row is still checked, and `test_ledger.py` still wants "nothing lost" where that is known |
| The audit's exports | Exit 3 with a file passed at any time | **Eased, and mended.** It passes only while a recorder or the ledger is struck, and a forged record shows that. An export that exits 3 is also no longer left out of the unhashed windows' re-runs |
| `destroy_disks` | It ignored every error | **Eased, and mended.** Only a gateway's missing folder is allowed |
| `test_client_evidence.py` | It waits for an export with no gaps | Stricter than no silent recorder |
| `test_bisect.py` | A framed commit is no longer named | Stricter |
| `test_graft.py` | It leaves out `patient_second_thread` | Fair: that game races on purpose, so it has no hashes to match |
| `test_restored_process.py` | 70 MB for 35 | As strict: the limit has doubled |
| `test_check_comparisons.py` | `rawget` for an absent field | Fair: reading one is now an error |
| `Operations.AMarkThatLosesEveryCopyWhileNoGatewayRuns…` | The expected failure got a second hold, and then passed | **Eased.** The old one is back as an expected failure, `EarlyMoments.DISABLED_AMarkOfOneHold…` |
| `Bin.DISABLED_NewMarksFillTheShare…` | Its successor has three copies of each released mark | **Eased,** though no safe fix could pass the old one. It is back, as [an expected failure](bugs/last-copies-hold-up-f8.md) |
| `test_an_order_that_goes_by_addresses_outlives_a_swap` | It got `--from`, since the default verdict is now "Differs" | **Eased.** The old one is back, and [passes](bugs/script-order-by-address-differs.md) |
| Tests of early changes, in six files of patches, imports and the page | They want "Differs" by default, and the old answer with `--from` | Stricter |
| `test_long_plays_renew_the_stamps…` | It names the reason, and also proves the true fix | Stricter |
| `test_a_session_that_came_and_went…` | It wants a period that has the session, for a count of steps | Fair: nothing is left to count. It also wants no such period before the fault |
| `test_a_mark_with_no_start_is_rebased` | A tuned loop is rebased, and a new call there is refused | As strict |
| `tests/generated/servers/compare.py` | It does not compare the order in which modules end | **Eased, and mended.** It does now, and [one seed](bugs/modules-end-in-another-order.md) is expected to fail |
| `test_a_patch_that_stops_for_a_call_that_only_the_sandbox_refuses…` | `getpgrp` for `getppid` | Fair: rooms record `getppid` |

## Tests that changed from 164f8930 to 446e525b

A model tester that wrote none of them read these beside the old ones. Tests that changed after 446e525b had no second reader.

| Test | Change | Judgement |
|---|---|---|
| `test_silent_history.py`, `test_whole_answers.py` | [The room waits for its bases](bugs/lead-up-test-failed-once.md), and is recorded once | Stricter |
| `test_linking.py` | Three expected failures pass, and a refusal became a comparison with the plain program | Stricter |
| `test_rebased_guesses.py` | The former expected failures | As strict. They keep the start, where the build's own world can stand in for a wrong conversion |
| `test_suite.py`, `test_bisect.py` | A former expected failure in each did not ask for an exit code | **Eased, and mended** |
| `TightDisksAndAnEndedRoom` | The former expected failure got a gateway | **Eased.** With no gateway, such steps still stay short of copies, and no test shows that |
| `tests/generated/stacks.c.txt` | It no longer meets a local that is both dropped and renamed | **Eased.** That is [still wrong](bugs/renamed-local-hides-change.md) |
| `test_sockets.py` | A shared program ends its steps by a call | Not judged |
| The others | Expected failures pass or moved, and cases were added | As strict, or stricter |
