# A rebase pairs a tuple's members by position
Kind: wrong answer. State: open.

**Found by** a model tester (`rebase-pairs-by-position`). Another model wrote its test.

**How it showed.** `tuple<int, long>` became `tuple<bool, int, long>`, and the `int` had 7 where 5 was due. The tester also saw wrong values for a variant's alternative that was renamed and moved, and for a `priority_queue` with another order. `rebase` exited 0.

**Cause.** By the tester's account, these are paired by position. It was not traced.

**Fix.** None was tried. The first try would be to pair members by type where that is unique, and to refuse where it is not. A queue would need the new build's own order.

**Test.** Expected to fail, in `tests/e2e/patch/test_open_rebases.py`: `test_a_tuple_with_a_new_first_member_keeps_its_values`.
