# `tickrec up` left its servers running when its terminal closed
Kind: promise. State: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** After SIGHUP, nine servers ran on until `tickrec down`.

**Cause.** Each has a session of its own, and `up` stopped them only at SIGINT and SIGTERM.

**Fix.** It stops them at SIGHUP too, unless that is ignored, as under `nohup`.

**Cost.** A cluster that should outlast its terminal needs `--detach`, as the help says.

**Test.** `tests/e2e/install/test_local_cluster.py::test_it_stops_with_its_terminal_unless_that_is_ignored`, seen to fail without the fix.
