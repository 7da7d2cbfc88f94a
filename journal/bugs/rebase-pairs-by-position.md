# A rebase pairs a tuple's members by position
Kind: wrong answer. State: fixed.

**Found by** a model tester (`rebase-pairs-by-position`). Another model wrote its test.

**How it showed.** `tuple<int, long>` became `tuple<bool, int, long>`, and the `int` had 7 where 5 was due. The tester also saw wrong values for a variant's alternative that was renamed and moved, and for a `priority_queue` with another order. `rebase` exited 0.

**Cause.** A tuple's elements are named by their places. A lost alternative was taken for the new one in its place. Nothing looked at a queue's comparator.

**Fix.** A tuple's elements go by type, unless some were only appended or widened in place. If the types do not settle it, or the places fit as well, the conversion is refused. So is a `priority_queue` with another comparator type, and a variant whose lost alternative could be any of several new ones. Where the start is kept, [the build's own world](../own-world-in-a-rebase.md) is then used.

The first try went by type wherever that was unique. A model tester widened one element and appended another, and got a wrong value and a false difference (tuple-widened-and-appended-differs).

**Cost.** Those three are refused if the start is gone. A patch's comparison goes by type only where a conversion does.

**Test.** `test_a_tuple_with_a_new_first_member_keeps_its_values` in `tests/e2e/patch/test_rebased_guesses.py`. The tuples and `test_what_nothing_pairs_is_refused` in `tests/e2e/patch/test_rebased_shapes.py`.
