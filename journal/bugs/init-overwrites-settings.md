# `init` overwrote a cluster's settings if its key had been moved away
Kind: loss. State: fixed.

**Found by** a model tester, by reading.

**How it showed.** An operator keeps `authority.key` in a safe place, and runs `init` on the same folder again. The three settings files and the certificate were replaced by another cluster's, unasked.

**Cause.** Only the key's file was looked for.

**Fix.** `init` also refuses a folder that has one of the settings files.

**Cost.** None.

**Test.** `test_init_leaves_the_settings_of_a_cluster_whose_key_is_kept_elsewhere` in tests/e2e/cluster/test_tokens.py, seen to fail without the fix.
