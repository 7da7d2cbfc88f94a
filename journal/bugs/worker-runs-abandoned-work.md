# A worker played on for callers that had gone
Kind: hang. State: fixed.

**Found by** a model tester, with 60 requests whose callers hung up.

**How it showed.** Minutes later a re-run of two steps got no answer, and a new mark was not verified.

**Cause.** Neither the queue nor a running job knew of its caller.

**Fix.** Both keep the call's deadline. The caller's ping, once a second, now names its query, and a worker drops one that has not
been named for 15 s. An older worker takes that for an unknown call, as it did the ping.

**Cost.** The re-run of a caller that is paused for 15 s starts again.

**Test.** `tests/e2e/cluster/test_worker_views.py::test_a_worker_drops_a_rerun_whose_caller_has_gone`, seen to fail without the fix.
