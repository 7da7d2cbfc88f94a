# Marks became duplicates of each other
Kind: wrong answer. State: fixed.

**Found by** a model tester.

**How it showed.** A was made a duplicate of B, B of C, and C of A.

**Cause.** Only one link was followed.

**Fix.** The chain is followed to its end.

**Cost.** Two commands that race can still close a ring.

**Test.** `tests/e2e/cluster/test_triage.py::test_a_chain_of_duplicates_never_closes`.
