# The doctor has no sandbox, recordings hide nothing, and the stack canary is fixed
Kind: security. State: open.

**Found by** a model that read the code, the manual or the journal. Another wrote its test.

**How it showed.** A game wrote a file under the doctor. `inspect` showed a password that the game had read. A purged mark's steps opened by their session. Two rooms had one canary.

**Cause.** Each was chosen. The doctor, `--serve` and `--take-over` run a live room. A re-run needs what the room read. A random canary would get into the world and change its hash.

**Fix.** [A server now has a canary of its own](one-canary-for-all-servers.md). Nothing else was tried.

**Test.** Expected to fail, in `tests/e2e/replay/test_open_reruns.py`: `test_the_doctor_keeps_a_game_from_writing_files`, `test_a_recording_does_not_show_a_secret_to_whoever_has_the_file`, `test_two_rooms_have_two_stack_canaries`. Expected to fail, in `tests/e2e/cluster/test_open_promises.py`: `test_a_released_marks_steps_do_not_open_by_their_session`.
