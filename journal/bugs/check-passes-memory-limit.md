# A check took gigabytes, past its limit
Kind: access. State: fixed.

**Found by** a model tester, with a map of 100,000 enemies.

**How it showed.** The worker grew to 2 GB in 4 s.

**Cause.** Each `world.map` kept the address of every element, in memory that Lua does not count, until Lua collected it.

**Fix.** A step's values share one such list for each container, which is freed when the next step is checked.

**Cost.** None.

**Test.** `tests/e2e/checks/test_check_values.py::test_indexing_a_large_map_keeps_to_a_checks_memory`, seen to fail without the fix.
