# A root with spare room in its block could not be handed over once any struct changed
Kind: promise. State: fixed.

**Found by** a model tester. The fix of [what follows the root](root-tail-not-compared.md) caused it.

**How it showed.** A late mark was `inconclusive`, "the root (4096 bytes) has no known type", for a patch that swaps two fields of any struct, if the root's `operator new` rounds its size up. Nor could a root that ends in `int rest[0]` grow.

**Cause.** The whole block counted as untyped memory, and so the root's own fields kept it from being all zeros.

**Fix.** Zeros after the root are no obstacle if nothing points among them, and the patch only reorders or removes fields.
A patch that changes a size is still refused. Those zeros may be players that `calloc` made and nothing has yet written, and such a world has the very same bytes; they would no longer fit.
To let a root with an empty array grow where its block has no spare byte was built and taken out again: the tester's block, like many, has room for an element.

**Cost.** One more pass over the world in a hand-over of such a root.

**Test.** `tests/e2e/patch/test_root_tails.py::test_zeros_after_the_root_do_not_hinder_a_new_order`, seen to fail without the fix. The next guards the other side, and the one after it is expected to fail.

**Closed** by [verdicts from exact evidence](../verdicts-by-graft.md). No verdict rests on a converted world now: such a patch plays from step 0.
