# A fix that changes what a server stores in a database is not proved
Kind: refusal. State: open.

**Found by** a model that read the code, the manual or the journal. Another wrote its test.

**How it showed.** The fix wrote another number to SQLite, and the proof was `inconclusive`.

**Cause.** [A mark lacks the database's file](../threads-as-fibres.md#proofs-and-files).

**Fix.** None was tried. Record with the database in memory.

**Test.** Expected to fail, in `tests/e2e/servers/test_open_server_issues.py`: `test_a_fix_that_saves_otherwise_to_a_database_is_proved`.
