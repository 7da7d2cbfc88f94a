# `release --undo --state lost` restored the whole bin
Kind: wrong answer. State: fixed.

**Found by** a model tester.

**How it showed.** It restored marks that the filter had never matched.

**Cause.** The states were dropped from the filter.

**Fix.** A mark in the bin is matched by the state that its holders would give it.

**Cost.** While recorders are silent, lost cannot be told from unreachable, and the command refuses unless both are given.

**Test.** `tests/e2e/cluster/test_bin.py::test_an_undo_by_state_restores_only_marks_of_that_state`.
