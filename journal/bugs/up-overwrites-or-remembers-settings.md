# `up` overwrote a cluster's server.toml, and remembered a budget that it refused
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** `up --dir studio` put loopback addresses in the `server.toml` of `init`, once `operator.toml` had been moved away. And after `up --budget 1kB` had failed, a plain `up` failed too.

**Cause.** Only `operator.toml` told the two kinds of folder apart. The budget was checked by the recorders, after it had been written.

**Fix.** A `server.toml` with neither the user's settings nor a recorder's folder beside it is another cluster's. The budget is checked first.

**Cost.** None.

**Test.** `test_it_leaves_the_settings_of_init_though_the_operators_were_moved` and `test_a_refused_budget_is_not_remembered` in tests/e2e/install/test_local_cluster.py, seen to fail without the fix.
