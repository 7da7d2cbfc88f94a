# The API's `blame` took `early=1` and ignored it
Kind: wrong answer. State: fixed.

**Found by** a model tester (api-blame-ignores-early).

**How it showed.** For one request, `inspect` gave 1500 and `blame` 500.

**Cause.** Only the views of a kept play read that parameter.

**Fix.** `blame` plays the patch from step 0 too, by the same rule.

**Test.** `test_blame_and_inspect_show_one_play_of_a_patch_from_step_0` in `tests/e2e/cluster/test_worker_views.py`.
