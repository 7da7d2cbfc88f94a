# Two tables that hold pointers gave a false "Differs"
Kind: verdict. State: fixed.

**Found by** a model tester, as regressions from comparing a queue's order and pairing lookalikes by their values.

**How it showed.** A patch that only allocates otherwise differed in a `multimap` whose key wraps a pointer. So it did in a map of lookalikes, with `--ignore` of a field that it changes.

**Cause.** The first table's order was taken for state, though addresses set it. The second's elements were paired by prints that have the ignored field too.

**Fix.** Both differences are `inconclusive`: the first if the key is a struct with a pointer and has the usual comparator, and the second wherever something in the table may be ignored.

**Cost.** A real difference in such a table is `inconclusive` too, in the first only [if another order could explain it](event-queue-doubted.md).

**Test.** `test_an_order_by_a_pointer_within_a_key_settles_nothing` and `test_an_ignored_field_does_not_pair_lookalikes` in `tests/e2e/patch/test_lookalikes.py`, seen to fail without the fix.
