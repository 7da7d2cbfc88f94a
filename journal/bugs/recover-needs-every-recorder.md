# `recover` refused every missing mark while a recorder was down
Kind: promise. State: fixed.

**Found by** a model's audit.

**How it showed.** Each mark failed, since the silent recorder might have had it.

**Cause.** It took only "there is no such mark" as leave to restore one, and a gateway says that only once every recorder has.

**Fix.** A confirmed list that lacks the mark is enough. Releases and edits are in the ledger, and a second window does no harm.

**Cost.** Each such mark first waits for the look-up to fail.

**Test.** `tests/e2e/cluster/test_backup.py::test_a_recorder_that_is_down_stops_no_recovery`.
