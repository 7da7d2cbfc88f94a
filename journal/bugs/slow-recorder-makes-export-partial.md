# An export does not wait for a slow recorder
Kind: promise. State: fixed.

**Found by** a model that read the code, the manual or the journal. Another wrote its test.

**How it showed.** One of three recorders answered late. `export` exited 3, and said that it may lack a client's upload.

**Cause.** A look-up gives the other holders a second once it has the steps.

**Fix.** If a recorder is silent when every piece is wanted, the command asks again with `wait_for_slow`, which gives each 8 s. After one has stayed silent, it waits no more.

**Cost.** With a paused recorder, `export` and `clients` take up to 8 s longer to say that their answer is partial. A gateway of 0.2.0 does not wait.

**Test.** `test_an_export_waits_for_a_slow_recorder` in `tests/e2e/cluster/test_export.py`.
