# A tuple that was widened and lengthened was paired by type
Kind: regression, never released. State: fixed.

**Found by** a model tester (`tuple-widened-and-appended-differs`).

**How it showed.** `tuple<int, float>` became `tuple<long, float, int>`. A harmless patch differed, and a rebase gave the first value to the last element.

**Cause.** [Pairing by type](rebase-pairs-by-position.md) was taken for certain, though the places fitted too.

**Fix.** Elements that are only widened go by place. If both ways are plausible, a comparison goes by place as before, and a conversion is refused.

**Cost.** None.

**Test.** `widened_tuple`, `swapped_or_resized` and `test_a_patch_that_only_resizes_a_tuples_elements_makes_no_difference` in `tests/e2e/patch/test_rebased_shapes.py`.
