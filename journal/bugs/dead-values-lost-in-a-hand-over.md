# A patch that swapped two fields was proved to fix a read of a dead value
Kind: verdict. State: fixed.

**Found by** a model tester, on marks after 20 minutes and on exports.

**How it showed.** A room crashed on a popped element of a `deque`, or on the payload of a reset `optional`. A patch that only swapped two
fields of that type was "Proved". So it was for a `variant`'s old alternative, and for a pool's free slot if the patch inserted a field.

**Cause.** A hand-over converted live values and a vector's spare ones, and dropped or copied the rest. The control rebuilt only types
whose size changed, so it did not lose what the patch lost.

**Fix.** The control rebuilds every struct that the patch changes, in place or not as the patch does. So any dead bytes that a
hand-over drops, it drops too, and a verdict that depends on them is inconclusive. To give the right answer more often, one conversion of
dead values serves vectors, optionals, pools and deques, and a deque whose elements keep their size keeps its blocks.

Correcting every pointer in dead values was considered and left out: one to a struct cannot be told from one to its first field, so the control
would be corrected where the patch is not. Only a string's or a container's pointer into itself is corrected.

**Cost.** A stale read of a `variant`, or of a `deque` whose elements change their size, needs `--from 0` on a late mark. A pool that keeps
words of its own in a free slot, after the first, loses them if an old field moves there.

**Test.** `test_a_dead_value_still_crashes_a_patch_that_only_changes_its_type` in `tests/e2e/patch/test_vanishing_crashes.py`, seen to fail without the fix.
