# A rebase refuses a queue whose comparator was only renamed
Kind: needless refusal. State: open.

**Found by** a model tester (`rebase-refuses-renamed-comparator`).

**How it showed.** It said that the order had changed.

**Cause.** Any other name counted as another order.

**Fix.** None. Counting one that is gone as renamed gave [a wrong world](rebase-takes-reversed-comparator.md), and was undone.

**Cost.** The build must keep the comparator's name, unless the start is kept.

**Test.** `renamed_comparator` in `tests/e2e/patch/test_rebased_shapes.py`, expected to fail.
