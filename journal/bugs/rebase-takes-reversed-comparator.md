# A rebase kept a queue's heap under a reversed comparator
Kind: wrong answer. State: fixed.

**Found by** a model tester (`rebase-takes-reversed-comparator`).

**How it showed.** `Sooner` (a < b) replaced `Later` (a > b), and `top()` gave the wrong end.

**Cause.** Any comparator that was gone counted as renamed.

**Fix.** Another name counts as another order again.

**Cost.** One that is only renamed [is refused](rebase-refuses-renamed-comparator.md).

**Test.** `own_comparator` in `tests/e2e/patch/test_rebased_shapes.py`.
