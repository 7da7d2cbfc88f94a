# A rebase gives a script's tuned number to an entry that has moved
Kind: wrong answer. State: fixed.

**Found by** a model tester (`rebase-retunes-wrong-entry`). Another model wrote its test.

**How it showed.** `waves = {4, 4, 7}` became `{9, 4, 7}`. The room had used up the first wave, and the rebase made the second one 9. The tester also saw a number stay old in a metatable, and under a key that is a table. `rebase` exited 0.

**Cause.** `src/state/scripts/retuning.cpp` pairs numbers by path, and skips metatables and such keys.

**Fix.** In a list that has been shifted or sorted, an entry is known by its value, or a table by its address. It is left if equal entries are not tuned alike. Metatables and keys that are tables are followed. Where the start is kept, [the build's own world](../own-world-in-a-rebase.md) is used if a list differs from it.

The first try called a list moved once a changed entry had another's first value. That would have retuned the first of `{5, 4, 3}` after play had taken one from it.

**Cost.** None.

**Test.** `test_a_scripts_tuned_number_does_not_go_to_an_entry_that_has_moved_up` in `tests/e2e/patch/test_rebased_guesses.py`, and `test_a_scripts_tuned_number_goes_to_its_own_entry` in `tests/e2e/patch/test_rebased_shapes.py`.
