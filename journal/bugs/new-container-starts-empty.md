# `rebase` starts a new container empty
Kind: wrong answer. State: open.

**Found by** a model that read the code, the manual or the journal. Another wrote its test.

**How it showed.** A new `vector` that its constructor fills with two numbers was empty in the rebased mark. The report says so.

**Cause.** A converted world gets zeros or empty containers for what is new.

**Fix.** None was tried in this round. It could be copied from a new room.

**Test.** Expected to fail, in `tests/e2e/patch/test_open_verdicts.py`: `test_rebase_fills_a_new_container_as_its_constructor_does`.
