# A sweep counted a rebase as a room
Kind: wrong answer. State: fixed.

**Found by** a model tester.

**How it showed.** One incident was listed twice, and a rule marked it as new.

**Cause.** A rebased session could not be told from a room's.

**Fix.** It is flagged, and chosen only by `--session`.

**Cost.** Sessions that earlier releases rebased have no flag, and are still counted.

**Test.** `tests/e2e/cluster/test_sweep.py::test_a_rebased_mark_is_no_room`.
