# A room that took a world over lost the game's folder and variables, and its clock leapt
Kind: verdict. State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** After `--take-over` the game no longer found its files or a variable that it had set. If the recorded room had run faster than its rate, every cooldown ended at once.

**Cause.** `chdir` and `setenv` act on the process, and a re-run never needed them again. The new room worked its age out from the step's number.

**Fix.** The world's header lists both, and a room that resumes does them again. The log would not do: it has no values, and its start may be gone. The resume point has the recorded age, in a field that older readers take only for yes or no. The umask is still the new server's.

**Cost.** Games must be rebuilt for the first part. A folder's path may have 500 bytes, and the variables 2,000 in all. An engine that owns its memory must set its own again.

**Test.** `tests/e2e/replay/test_process_state.py::test_a_room_that_takes_over_has_the_games_folder_variables_and_clock`, seen to fail without the fix.
