# `batch --workers` and the API split a path to ignore at its comma
Kind: promise. State: fixed.

**Found by** a model tester, with a template's static.

**How it showed.** "There is no field 'Pool<int'".

**Cause.** Paths are joined by commas, and were split at each.

**Fix.** A comma within brackets or quotes is part of its path. A batch whose paths would still not survive that runs the case
itself.

**Cost.** None.

**Test.** `tests/e2e/cluster/test_worker_views.py::test_a_path_to_ignore_may_have_a_comma`, seen to fail without the fix.
