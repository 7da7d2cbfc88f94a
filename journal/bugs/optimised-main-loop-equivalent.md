# A patch to an optimised main loop was equivalent, though it changed its variables
Kind: wrong answers. State: fixed.

**Found by** a model tester, as optimised-main-loop-equivalent.

**How it showed.** A struct was a local of `main`, and the compiler had split it. A patch changed a member in every frame, and was "Equivalent".

**Cause.** Debug information gives such a variable no one place. In a changed function, words with no name were compared only if they led to blocks.

**Fix.** Each live number of such a frame that has no partner, and that has changed since the first step, must be somewhere in the other build's frame. Otherwise its bytes are unexplained.

**Not chosen.** Comparing all live numbers. A compiler keeps constants in registers as it likes, so any edit would be doubted.

**Cost.** A harmless edit to a waiting function is `inconclusive` if the compiler then keeps a running number in another form. A change that only exchanges two such numbers is not seen.

**Test.** `tests/e2e/servers/test_moved_locals.py::test_nor_does_one_that_splits_a_struct_of_a_changed_loop`.
