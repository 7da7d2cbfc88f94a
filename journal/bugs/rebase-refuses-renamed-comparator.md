# A rebase refused a queue whose comparator was only renamed
Kind: regression, never released. State: fixed.

**Found by** a model tester (`rebase-refuses-renamed-comparator`).

**How it showed.** It said that the order had changed.

**Cause.** Any other name counted as another order.

**Fix.** A comparator of the game's own that the new build no longer has counts as renamed.

**Cost.** One that is renamed and changed at once is not noticed, unless the start is kept.

**Test.** `renamed_comparator` in `tests/e2e/patch/test_rebased_shapes.py`.
