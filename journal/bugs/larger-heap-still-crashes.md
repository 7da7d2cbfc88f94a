# A patch that raises `heap_bytes` was said to crash
Kind: verdict. State: fixed.

**Found by** a model tester, who held `rerun --build` to plain builds of the same source.

**How it showed.** A room filled its heap. The patch that returns more "crashed" in the same step, and `prove` rejected
it.

**Cause.** A world that is handed over keeps its size, and the test of set-up did not compare the heaps.

**Fix.** A lower limit is a change of set-up, and so is a higher one if the patch stops. Both start from step 0. Adding
the difference as a second region would not be the patch's heap: a large block fits in one region and not in two.

**Cost.** On a mark after 20 minutes such a patch needs `--from 0`.

**Test.** `tests/e2e/patch/test_guessed_types.py::test_a_patch_is_tried_with_its_own_heap`, seen to fail without the fix.
