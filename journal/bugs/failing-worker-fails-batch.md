# One half-broken worker failed batches, hung re-runs and kept marks unverified
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** The worker was short of memory, was cut off from the recorders, or had a disk that hung.

**Cause.** The scheduler took a system's error for the job's own, and any answer to a ping for progress. A gateway offered a mark to the same worker for ever.

**Fix.** `schedule::is_workers_own` says which errors send a job elsewhere. A worker probes its cache's disk from a thread. After 5 s of silence it fails pings and its health check, and starts jobs without the cache. It tells gateways which marks it dropped, and they offer those to up to three workers in turn. `status` names a worker whose disk hangs, or whose last three jobs have failed in such a way within a minute.

**Cost.** A job that fails everywhere is tried three times.

**Test.** `tests/e2e/cluster/test_worker_troubles.py`, the tests of a worker that cannot play and of a disk that hangs.

**Also shown by** cut-off-worker-keeps-marks, hung-disk-holds-reruns.
