# A pointer to a new constant was taken for the end of the one before it
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** A patch declares `kCarbine` between `kRifle` and `kPistol`, and picks it in place of `kPistol`. The verdict was "No difference", or named the later step in which the weapon was fired.

**Cause.** Two pointers that were each just past one symbol counted as the end of one table, though each was also the start of another constant of the pointer's type.

**Fix.** They are equal only if no constant starts at either, or if the pointer's type fits an array that ends there, and either does not fit the constant that follows or has a start or cursor in that array within two words of it. Otherwise the verdict is `inconclusive`, and names both.
"Differs" would be wrong for a game that keeps `&kRifle + 1`, which is the same address.

Open: a pointer to the constant after a table is still taken for an end if its neighbour points into that table, since a range looks just the same.
Doubting those too was tried, and made the harmless patch `sentry_new_table` of `tests/e2e/patch/test_patches.py` `inconclusive`.
Also open: the original points to a table's end, which padding follows, and the patch points to a new constant that it puts at that very place. A true end that the patch leaves alone has the same two values.
A test for a new constant there was tried, and dropped: the two worlds' words are then alike, so they are never compared by their types, and doubting all such words would doubt every end that a patch puts a constant after.

**Cost.** A true end that is kept apart from its cursor is `inconclusive` if the patch changes what follows its table, and that is a constant of the same type in either build. So is an end of no declared type before any constant.
A second model tester met this with a cursor that has run to its table's end, which was answered rightly before. Its two values are those of a pointer that the patch gives the new constant, so undoing the doubt brings back the false "No difference".
That it was in the table a step before would not tell them apart either: so is a pointer that goes from one table to the next.
If the cursor got there before the window, the answer is a false "Differs", as in e554561. The hand-over moves the cursor with the constant that followed, and the play from step 0, which would show that up, is now in doubt.

**Test.** `test_a_new_constant_is_not_taken_for_the_end_of_the_last` in `tests/e2e/patch/test_block_ends.py`, seen to fail without the fix. Its case `end_before_padding`, `test_nor_is_it_beside_a_pointer_to_the_last_table`, `test_a_cursor_that_has_run_to_its_tables_end_is_not_in_doubt` and `test_nor_does_it_differ_if_it_got_there_before_the_window` are expected to fail.

**Closed** by [verdicts from exact evidence](../verdicts-by-graft.md). A graft keeps every address, so an end and a new constant never meet.
