# A subclass that no block held stopped a hand-over
Kind: verdict. State: fixed.

**Found by** a model tester, as a regression from [the fix for small subclasses](small-subclass-hand-over.md).

**How it showed.** A late mark got no verdict for a patch that reorders the fields of a subclass, because a pointer to its base led to a block in which it would fit.

**Cause.** Only the size of the block was asked.

**Fix.** If all of the block after the base is zeros, and the patch only moves or removes members there, the block is right as it is, whichever class it holds.

**Cost.** None. A subclass that gains a field, or changes the type of one, is still an obstacle.

**Test.** `tests/e2e/patch/test_counterparts.py::test_a_subclass_that_no_block_needs_is_no_obstacle`, seen to fail without the fix.
