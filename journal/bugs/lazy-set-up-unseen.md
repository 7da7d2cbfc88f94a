# A patch to set-up at first use can be `identical`
Kind: verdict. State: partly fixed.

**Found by** a model tester.

**How it showed.** `odds(41)` became `odds(42)`, where `odds` keeps its first argument in a static. The patch was grafted, and was `identical` from the recorded world.
So were patches to a table that is filled `if (table.empty())`, and to a lazy `unique_ptr` at `-O0`. `--from 0` shows each difference.

**Cause.** The graft compares the code that runs once. In the first case that code is unchanged. In the others it is not found, since no flag is compared with a number.

**Fix.** An initialiser that uses a register or a place on the stack which its function filled before counts as changed if that function or a direct caller uses anything changed, or if a function further up is itself changed.

| Not built | Why |
|---|---|
| Refuse if any function above it uses anything changed | That holds for the step function and nearly every patch, so one such static would end all of a game's grafts |
| Keep with each mark the steps that first wrote each static, with the world before each, and play the patch there | It would cover every case, and need no reading of machine code. But it changes what rooms record and what marks keep. It is the way to close this |

**Cost.** A harmless patch to such a function or its callers is played from step 0.

**Test.** `tests/e2e/patch/test_statics.py::test_a_static_that_would_be_set_up_otherwise_is_not_identical`, four of whose five cases are expected to fail. `test_graft_conditions.py` has seven kinds of argument, with both compilers and at `-O0`.
