# The API gave a re-run up after two minutes, and said to try again
Kind: hang. State: fixed.

**Found by** a model tester.

**How it showed.** A re-run of 160 s got 503 at 120 s, every time. The manual allows ten minutes.

**Cause.** The gateway had a limit of its own.

**Fix.** The worker's limit decides. The gateway waits up to 30 minutes, to allow for the worker's queue, and stops asking when its caller hangs up.

**Cost.** A client that closes its sending side and waits is taken to have gone.

**Test.** `tests/e2e/cluster/test_http_connections.py::test_a_rerun_ends_when_its_caller_hangs_up`. No test waits out the two minutes; the tester's script did, and passes.
