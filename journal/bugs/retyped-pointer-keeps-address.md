# A pointer kept its address when a patch changed what it is declared to lead to
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** `Body*` became the `Unit*` that holds it, or a class its second base. The sound patch was said to differ or crash just after the hand-over.
From step 0 it was said to differ too, in the pointer itself.

**Cause.** `Matches::match` takes any two pointers for the same bytes, and the transplant goes by the original's target alone. More widely, nothing tested a
hand-over that rested on no listed guess.

**Fix.** Every difference or crash after a hand-over is now [tested in a world of the patch's own](difference-that-the-hand-over-made.md). On a late mark that
sees only a room's first minute, so a hand-over is also refused if the world has such a pointer. A struct that is only renamed, or a first base, still takes over.
From step 0 the two pointers are compared as ones to the larger struct, if that has the smaller just once.

**Cost.** On a late mark such a patch is `inconclusive` until `--from 0` is given.

**Test.** `tests/e2e/patch/test_holders.py`, the cases `member_to_owner`, `class_to_second_base` and `row_of_a_constant`, seen to fail without the fix.
