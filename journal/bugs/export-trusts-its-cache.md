# `export --cache` replaced the only copy of a log
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** An export was repeated after the session's start had been evicted.

**Cause.** The cache answered the fetch that was to prove another copy. Edits were not compared at all.

**Fix.** That check uses no cache, and also requires each edit of the earlier file, or a later one of its key.

**Cost.** The earlier export is fetched again.

**Test.** `tests/e2e/cluster/test_whole_answers.py::test_no_export_replaces_the_only_copy_of_a_log`. The comparison of edits has no test.
