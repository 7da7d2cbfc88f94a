# A release by age takes a young mark if every clock that dated it was slow
Kind: loss. State: fixed.

**Found by** reading the journal.

**How it showed.** A mark of a95e6c1 has only its room's time. A newer one has its holders' too, but they can all be slow together. Once they were put right, `--older-than` took the mark.

**Cause.** No right reading was stored.

**Fix.** A holder knows a mark's true age by its steady clock for as long as it runs. When its calendar is put forward, it stores a new reading for each mark that it has taken since it started. That also protects those marks when every clock jumps too far ahead. Such a reading can only make a mark younger: in the median, it would have made old marks match `--newer-than` after a jump that was taken back. Time that a machine sleeps is no jump.

No fix is possible if every holder restarted before its clock was put right. Take one cluster that saves a mark with right clocks and is switched off for 40 days, and another that saves it 40 days slow and reboots with right clocks. Their disks and clocks then read the same, and the first must release the mark. `status` warns while clocks disagree.

**Cost.** A fact for each such mark, on each holder. Marks can no longer be aged by setting every running server's calendar forward.

**Test.** `Changes.AMarkIsNotOldOnceTheCalendarsThatDatedItArePutRight`, seen to fail without the fix. Then expected to fail: `tests/e2e/cluster/test_lists.py::test_a_mark_is_not_old_for_having_been_saved_while_all_clocks_were_slow`.

**Later.** [The ledger](../changes-in-the-ledger.md) settled the rest: a release goes by ledger time. The test is now `test_a_mark_is_not_old_for_having_been_saved_while_all_clocks_were_slow`.
