# A patch to set-up at first use could be `identical`
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** `odds(41)` became `odds(42)`, where `odds` keeps its first argument in a static. The patch was grafted, and was `identical` from the recorded world.
So were patches to a table that is filled `if (table.empty())`, and to a lazy `unique_ptr` at `-O0`. `--from 0` shows each difference.

**Cause.** The graft compared the machine code that runs once. In the first case that code is unchanged. In the others it was not found, since no flag is compared with a number.

**Fix.** [The patch plays the steps that first wrote each static](../late-set-up.md). A first fix, which followed arguments through registers, mended one case of five.

**Test.** `tests/e2e/patch/test_statics.py::test_a_static_that_would_be_set_up_otherwise_is_not_identical`. `test_graft_conditions.py` has seven kinds of argument, with both compilers and at `-O0`.
