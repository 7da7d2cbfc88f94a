# A rebase gives a script's tuned number to an entry that has moved
Kind: wrong answer. State: open.

**Found by** a model tester (`rebase-retunes-wrong-entry`). Another model wrote its test.

**How it showed.** `waves = {4, 4, 7}` became `{9, 4, 7}`. The room had used up the first wave, and the rebase made the second one 9. The tester also saw a number stay old in a metatable, and under a key that is a table. `rebase` exited 0.

**Cause.** `src/state/scripts/retuning.cpp` pairs numbers by path, and skips metatables and such keys.

**Fix.** None was tried. The first try would be to leave a list alone, with a note, once play has changed it, and to follow metatables and table keys.

**Test.** Expected to fail, in `tests/e2e/patch/test_open_rebases.py`: `test_a_scripts_tuned_number_does_not_go_to_an_entry_that_has_moved_up`.
