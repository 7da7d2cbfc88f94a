# An export does not wait for a slow recorder
Kind: promise. State: open.

**Found by** a model that read the code, the manual or the journal. Another wrote its test.

**How it showed.** One of three recorders answered late. `export` exited 3, and said that it may lack a client's upload.

**Cause.** A look-up gives the other holders a second once it has the steps.

**Fix.** None was tried in this round. The answer is true, and a second try usually works.

**Test.** Expected to fail, in `tests/e2e/cluster/test_open_promises.py`: `test_an_export_waits_for_a_slow_recorder`.
