# An undo by state left marks in the bin, and exited 0
Kind: lost data. State: fixed.

**Found by** a model tester.

**How it showed.** After `release --state held`, one recorder went down. `release --undo --state held` restored one mark of four (undo-by-state-misses-marks). The fix of undo-by-state-restores-all had brought this.

**Cause.** The undo judged each mark by the holders that were up now. But a state changes by itself, through faults and repair.

**Fix.** The bin's row keeps the states that the release asked for, and the undo goes by those. A mark that was released otherwise counts as held if silent recorders could make it so.

**Cost.** A new optional field. With a gateway or a leader of 0.2.0 the present state still decides.

**Test.** `tests/e2e/cluster/test_bin.py::test_an_undo_by_state_finds_its_marks_though_their_state_has_changed`.
