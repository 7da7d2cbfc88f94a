# Nothing warned when the setting `recorders` named only retired machines
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** After those three were drained and switched off, each re-run took 3.2 s instead of 0.1 s, and none worked without a gateway. `status` had no warning, and the manual did not mention the setting. e554561 does the same.

**Cause.** Look-ups ask those recorders first, and nothing checked that any is still there.

**Fix.** `status` pings them, and warns if none answers. The manual's steps for retiring a recorder include the setting. The delay stays until the setting is put right: asking a gateway sooner would let one that is behind answer before a recorder that knows of a release.

**Cost.** `status` takes 2 s longer in that case.

**Test.** `test_status_warns_if_the_settings_name_only_retired_recorders` in tests/e2e/cluster/test_operations.py, seen to fail without the fix.
