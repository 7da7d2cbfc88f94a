# A pointer stayed behind when a subclass's zeroed members were swapped
Kind: verdict. State: fixed.

**Found by** a model tester, in [the exemption for such subclasses](unused-subclass-blocks-hand-over.md).

**How it showed.** A false "Differs": after the hand-over, a pointer to `ammo` led to `heat`.

**Cause.** The block was right as it was, whichever class it held, but a pointer into it was not.

**Fix.** A pointer past the base's fields makes the block one of no known type, so the patch starts from step 0.

**Cost.** On a late mark such a patch is `inconclusive`.

**Test.** `tests/e2e/patch/test_counterparts.py::test_a_pointer_to_a_member_of_such_a_subclass_is_an_obstacle`, seen to fail without the fix.
