# The faults of 0.3.0, and their tests

Model testers found these at bddffc7f. Each test was then seen to fail without its fix, and its message was read.
A test of processes was run on a build of that commit. For a C++ test, the fix's deciding lines were taken out of today's code.

That found two gaps: one fault had no test, and one test had come to pass without its fix. A first try used a build that lacked its libraries, so most tests "failed" only to link.

The testers' own 26 cases were run at 81ad997f, on 32 cores at a load of 45 to 200. 24 passed, and `system-containers-count-thrice` [failed](system-containers-count-thrice.md#why-its-case-still-fails).
`worker-as-process-1-keeps-zombies` stopped with an error of its own in two of six runs, and passed the other four. It kills a play 0.3 s after it sees one, and that play had ended.
In the one such run that was traced, the re-run of 1.8 s had been split five ways, and was `identical`. No run left a zombie.

## Losses and wrong answers

| Fault | Test | Without the fix | State |
|---|---|---|---|
| [A crash in a container leaves no mark](crash-in-a-container-leaves-no-mark.md) | `test_a_crash_in_a_container_is_saved_before_that_ends` | Fails on 0.3.0 | Fixed |
| [An update of glibc](libc-update-changes-conditions.md) | `test_a_server_does_the_same_and_re_runs_on_a_libc_with_other_layouts`, `test_a_library_that_destroys_a_condition_re_runs_on_such_a_libc` | Fails on 0.3.0 | Fixed. Builds of 0.3.0 have an expected failure |
| [Three copies on one disk](system-containers-count-thrice.md) | `test_containers_on_one_kernel_are_one_machine` | Fails on 0.3.0 | Fixed. **Its case fails**, and the page says why |
| [`--newer-than` takes an old mark](late-copy-renews-age.md) | `Changes.NorOneThatTheGatewaysHearOfFirst` | Fails with the fix taken out. The earlier test did not, so this one is new | Fixed |
| [`clients` leaves screenshots out](screenshots-after-crash.md) | `EveryPiece.IsFoundThoughTheRegistrarsLackItsOnlyHolder` | Fails with the fix taken out | Fixed |
| [No warning for marks in one zone](one-zone-is-not-short.md) | `Membership.AMarkIsShortWhileAllItsCopiesAreInOneOfSeveralZones` | Fails with the fix taken out | Fixed |
| [An edited file is "No difference"](edited-data-file-identical.md) | `test_a_report_names_the_files_that_came_from_the_recording`, `test_an_edit_to_an_asset_is_tried_with_no_new_build` | Fails on 0.3.0 | Fixed |
| [A counter outside the world](outside-counter-identical.md) | `test_a_counter_outlives_a_checkpoint` | Fails on 0.3.0 | Fixed |
| [A pointer to a deleted object](stale-pointer-differs.md) | `test_it_makes_no_harmless_patch_differ_and_hides_no_difference` | Four of its eight cases fail on 0.3.0 | Fixed |
| ["Crashed" under the profile](container-makes-patch-crash.md) | `test_a_patch_that_needs_a_socket_is_not_said_to_crash` | Fails on 0.3.0 | Fixed |
| [A look before the window](look-before-the-window.md) | `test_a_look_before_the_window_shows_the_patchs_own_past` | Fails on 0.3.0 | Fixed |
| [A CPU quota stalls steps](../container-limits.md) | `QuotaPacer.WorkTakesAsLongAsItsQuotaAsks`, `test_a_session_says_how_often_its_quota_held_it_up` | The first fails with the fix taken out, and the second on 0.3.0 | Fixed for 1.5 times the game's need |
| [The doctor passes a slow server](doctor-passes-slow-server.md) | `test_the_doctor_fails_a_server_whose_work_does_not_fit_its_step` | Fails on 0.3.0 | Fixed. One form has an expected failure |
| [A second gateway shows no marks, or is never ready](gateway-that-nobody-finds.md) | `Reports.AGatewayThatNobodyKnowsOrCanResolveIntroducesItself` | Fails with the fix taken out | Fixed |
| ["Share full" at 72%](share-full-beside-new-disks.md) | `TwoNewDisksOfEight.*` | Fails with the fix taken out | Fixed for the likely cause. Disks that live rooms fill have an expected failure |

## Known issues that had a plain fix

| Fault | Test | Without the fix | State |
|---|---|---|---|
| ["Fixed" with a changed decoder](decoder-behind-message-proved.md) | `test_the_decoder_still_counts_after_a_message_has_differed` | Fails on 0.3.0 | Partly fixed |
| ["Fixed" for a late leak](slow-leave-leak-proved.md) | `test_a_leak_that_comes_a_while_after_an_old_players_leave_is_not_proved` | Fails on 0.3.0 | Partly fixed |
| [F8 is refused while a recorder is down](down-recorder-refuses-f8.md) | `test_a_press_waits_for_a_recorder_that_is_down_though_a_small_one_has_no_room` | Fails on 0.3.0 | Fixed |
| [A take-over sends to old players](take-over-between-maps.md) | `test_a_take_over_while_the_port_is_closed_sends_to_no_old_client` | Fails on 0.3.0 | Fixed |
| [A flag or a retyped local is hidden](optimised-flag-equivalent.md) | `test_one_flag_of_an_optimised_loop_does_not_stand_in_for_another`, `test_a_renamed_and_retyped_local_goes_by_its_values` | Fails on 0.3.0 | Partly fixed |
| [A Lua table's order is hidden](script-order-beside-object-key.md) | `test_a_key_that_is_an_object_does_not_hide_the_order_of_numbered_ones` | Fails on 0.3.0 | Fixed |
| [Clang's servers lose AVX-512's registers](open-in-servers.md) | `test_and_more_of_them_than_avx2_has_registers_for` | Clang's case fails on 0.3.0 | Fixed, but for a `target` attribute |
| [One stack canary](one-canary-for-all-servers.md) | `test_each_session_has_a_stack_canary_of_its_own` | Fails on 0.3.0 | Fixed. Libraries have an expected failure |
| [One room fills the share](../quotas.md) | `test_by_default_tests_cannot_refuse_a_persons_press` | Fails on 0.3.0 | Fixed between tokens. Rooms of one token have an expected failure |

## F8 or a command stops

| Fault | Test | Without the fix | State |
|---|---|---|---|
| [A reused address](connection-leads-nowhere.md) | `test_a_room_follows_a_name_whose_old_address_leads_to_another_recorder` | Fails on 0.3.0 | Fixed |
| [A dead connection behind a proxy](connection-leads-nowhere.md) | `CheckedConnection.OneThatAProxyForgot*` | Hangs with the fix taken out | Fixed |
| [One cut-off recorder denies a re-run](lone-recorder-denies-rerun.md) | `LoneSeed.*` | Four of its six cases fail with the fix taken out | Fixed |
| [A full log pipe](full-log-pipe-stops-f8.md) | `StalledLog.BlocksNobodyAndCountsEachLineThatItDrops` | Hangs with the fix taken out | Fixed |
| [A library with a shared template](library-with-shared-template.md) | `test_two_files_of_a_library_may_use_one_template` | Fails on 0.3.0 | Fixed |
| [`diff` of a long list](diff-of-a-linked-list.md) | `test_a_long_list_costs_no_more_for_each_node` | Fails on 0.3.0, first by the path that it prints | Fixed |

## The rest

| Fault | Test | Without the fix | State |
|---|---|---|---|
| [Large packets are lost](large-packets-lost.md) | `test_status_names_the_links_of_a_recorder_whose_switch_port_drops_large_packets` | Fails on 0.3.0 | Fixed between recorders |
| [A worker hides its quota](../container-limits.md) | `test_a_worker_offers_no_more_than_its_quota` | Fails on 0.3.0 | Fixed |
| [A batch ignores a limit on memory](../container-limits.md) | `test_a_batch_plays_only_as_many_worlds_at_once_as_fit` | Fails on 0.3.0 | Fixed |
| [A worker is short of threads](../container-limits.md) | `test_a_worker_that_cannot_start_a_thread_fails_only_that_job` | Fails on 0.3.0. It had no test before | Fixed |
| [A first process keeps zombies](first-process-keeps-zombies.md) | `test_a_worker_that_is_a_first_process_reaps_orphans` | Fails on 0.3.0 | Fixed |
| [A certificate lacks a long name](certificate-lacks-long-name.md) | `test_the_web_certificate_holds_for_each_name_in_the_settings` | Fails on 0.3.0 | Fixed |
| [A proxy's callers share one limit](proxy-shares-one-limit.md) | `test_one_caller_behind_another_machines_proxy_does_not_spend_the_others_allowance` | Fails on 0.3.0 | Fixed |
| [A server lacks `parallel_for`](server-lacks-parallel-for.md) | `test_the_doctor_finds_a_race[own]` | Fails on 0.3.0 | Fixed |
| [`--stats` follows `chdir`](stats-follow-chdir.md) | `test_its_figures_go_where_they_were_asked_for_though_it_changes_its_folder` | Fails on 0.3.0 | Fixed |

## The web page

All are fixed: see [the first three](look-before-the-window.md) and [the rest](page-loses-edits-and-answers.md). Each test drives Chromium, and fails on 0.3.0.

| | Fault | Test |
|--:|---|---|
| 1 | The offered `blame` gives another answer | `test_the_offered_blame_gives_the_pages_answer` |
| 2 | A link with only `to` | `test_a_link_that_names_only_the_last_step_asks_what_the_command_does` |
| 3 | A widening under an open comparison | `test_a_widening_does_not_move_the_play_of_an_open_comparison` |
| 4 | An unseen edit is replaced | `test_a_key_does_not_replace_an_edit_that_was_made_out_of_sight` |
| 5 | The bin's dates | `test_each_mark_in_the_bin_stands_under_its_own_date` |
| 6 | `m` drops a comparison | `test_a_move_to_another_stretch_does_not_drop_a_running_comparison` |
| 7 | A comparison opens at an unrelated step | `test_a_first_difference_that_the_mark_does_not_hold_is_said_to_be_so` |
| 8 | A search shows the last one's rows | `test_a_search_that_has_no_answer_yet_shows_no_other_searchs_rows` |
| 9 | A typed ticket is lost | `test_a_typed_ticket_outlives_an_edit_that_fails` |
| 10 | A wide space, or six digits | `test_a_search_takes_a_wide_space_and_a_few_digits_of_an_id` |
| 11 | A released mark is not found | `test_a_released_mark_is_found_and_restored_from_the_list` |
| 12 | Cut-off columns, and a lost focus | `test_tags_and_columns_are_not_cut_off`, `test_the_button_for_new_marks_keeps_the_focus` |

## Losses and wrong answers whose fix is still untried

These are the open pages that name a fix and say that it was not built. Each has an expected failure, unless its row says otherwise.

| Bug | The fix that was not built | Why not |
|---|---|---|
| [A list lacks a mark that another gateway has shown](other-gateway-lags.md) | Show a mark only once the ledger has it | Marks must be listed with no quorum, and with a full ledger |
| [An old disk brings a long purged mark back](old-disk-revives-forgotten-purge.md) | Keep every purge on the keepers' disks | It is a new store under the ledger, and nothing is lost |
| [A field's new unit differs](leftovers-and-units-differ.md) | Doubt every renamed type | It trades one wrong answer for many with none |
| [A take-over forgets an engine's `chdir`](engine-take-over-forgets-folder.md) | Repeat it, and undo that at the engine's own first | Time |
| [An engine reads back what it has just written](engine-load-reopens-never-reruns.md) | A new format for its kept answers | Time |
| [Hooks are in no backup](../webhooks.md) | Put them there | Their secrets would be too. It has no expected failure |
