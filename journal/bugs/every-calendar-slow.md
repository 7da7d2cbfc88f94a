# A release by age takes a young mark if every clock that dated it was slow
Kind: loss. State: open.

**Found by** reading the journal.

**How it showed.** A mark of a95e6c1 has only its room's time. A newer one has its holders' too, but they can all be slow together.

**Cause.** No right reading was ever stored.

**Fix.** None is possible afterwards: what is stored is the same, byte for byte, as for a mark that is really that old. `status` warns while clocks disagree.

**Cost.** None.

**Test.** Expected to fail: `tests/e2e/test_lists.py::test_a_mark_is_not_old_for_having_been_saved_while_all_clocks_were_slow`.
