# A pointer keeps its address when a patch changes what it is declared to lead to
Kind: verdict. State: open.

**Found by** a model tester.

**How it showed.** `Body*` became the `Unit*` that holds it, or a class its second base. The sound patch was said to differ or crash just after the hand-over.

**Cause.** `Matches::match` takes any two pointers for the same bytes, and the transplant goes by the original's target alone.

**Fix.** Not tried yet. One mechanism might cover this and its kin: play from step 0 before any difference is reported, and distrust the hand-over if the two plays disagree.

**Cost.** None.

**Test.** `tests/e2e/test_counterparts.py::test_a_pointer_that_is_declared_to_lead_elsewhere_does_not_keep_its_address`, expected to fail.
