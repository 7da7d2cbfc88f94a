# `each` stopped at a hole in a script's table
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** Player 2 had left `players[id]`, and the check never saw player 3.

**Cause.** `each` counted up from 1 until it found `nil`.

**Fix.** It then goes on with all other keys.
The first try also gave the `n` of `{10, 20, n = 2}`, which failed a right check. The second made every list with named fields an error (each-meets-list-fields).
Now those are left out, as in 0.2.0. Only a named table in a list of tables is an error, since it may be an entry.
The third also left out the named entries of a table that has no element 1 (each-skips-named-entries). Those are given again.
[Named numbers](each-leaves-out-named-numbers.md) were still left out.

**Cost.** A check that gave `each` a list of tables with a named table in it now gets an error.

**Test.** `test_each_meets_every_entry_of_a_table_once` in `tests/e2e/checks/test_silent_passes.py`.
