# `rebase` starts a new container empty
Kind: wrong answer. State: fixed.

**Found by** a model that read the code, the manual or the journal. Another wrote its test.

**How it showed.** A new `vector` that its constructor fills with two numbers was empty in the rebased mark. The report says so.

**Cause.** A converted world gets zeros or empty containers for what is new.

**Fix.** A first value now includes the blocks that its containers, strings and `unique_ptr`s own, and each converted struct gets a copy of its own. One that points to anything else on the heap still starts empty, and the report says so.

**Cost.** The converted world has room for those copies.

**Test.** `test_rebase_fills_a_new_container_as_its_constructor_does` and `new_containers` in `tests/e2e/patch/test_rebased_shapes.py`.
