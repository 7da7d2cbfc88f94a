# Other padding in an array behind a plain pointer hides a later difference
Kind: promise. State: fixed.

**Found by** a model tester. The fix of [bytes after a header](bytes-after-a-header.md) caused it.

**How it showed.** `inconclusive` for a patch that has `memset` clear a struct in a `calloc` array with another byte, and changes the score 20 steps later.

**Cause.** That byte is padding if the block is an array, and data if it is one header and then other things.

**Fix.** None is possible from the world. Both games have the same pointer type, the same block and the same bytes. In one the first difference is the byte's step, and in the other the score's, so to name either is wrong for one of them.
`--ignore` of that pointer gives the later step.

**Cost.** None.

**Test.** `tests/e2e/patch/test_root_tails.py::test_padding_behind_a_plain_pointer_hides_no_later_difference`, expected to fail.

**Closed** by [verdicts from exact evidence](../verdicts-by-graft.md). The builds now play on after unexplained bytes.
