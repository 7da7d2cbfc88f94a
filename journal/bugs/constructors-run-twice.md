# A game's constructors acted on the disk twice
Kind: promise. State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** With `heap_bytes()`, a lock file was found taken and a line was logged twice.

**Cause.** They run once on a scratch world, so that `heap_bytes()` can use the globals.

**Fix.** The second run is given the answers of the first, and does nothing to the disk. To let the first run only pretend would break a constructor that reads what it wrote. What they print, or do in a scope, still happens twice.

**Cost.** Games must be rebuilt.

**Test.** `tests/e2e/replay/test_file_calls.py::test_constructors_act_on_the_disk_once`, seen to fail without the fix.
