# `log` could not index a vector
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** `enemies[i].hp` gave "Cannot call functions in the program".

**Cause.** gdb gets libstdc++'s printers and methods with that shared library, which no game loads.

**Fix.** tickrec's commands register them.

**Cost.** None that is known.

**Test.** `test_log_reads_containers_and_references` in `tests/e2e/replay/test_whole_searches.py`.
