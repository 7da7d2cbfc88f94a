# `release --newer-than` took every recovered mark
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** It was meant for a test mark, soon after a recovery.

**Cause.** A recovered mark's age counted from the recovery, for both filters.

**Fix.** Its own date widens the upper bound of its age. `--older-than` still counts from the recovery, so neither takes more than it should.

**Cost.** None.

**Test.** `tests/e2e/cluster/test_backup.py::test_a_recovered_mark_is_no_newer_than_its_date`.
