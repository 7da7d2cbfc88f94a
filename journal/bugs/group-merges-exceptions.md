# Unrelated exceptions were one group
Kind: wrong answer. State: fixed.

**Found by** a model tester.

**How it showed.** Two functions failed in `map::at`, and `marks --group` showed one bug (group-merges-exceptions).

**Cause.** A mark had only the text of an exception. By the time it is caught, its stack is gone.

**Fix.** The unwinder asks each frame's personality routine for a handler before it pops any. The two functions that catch a game's exceptions now have a routine that first notes the stack. The mark's backtrace has it below the text, and groups use both.

Wrapping `__cxa_throw` was rejected, since it would unwind twice for every exception that a game catches itself.

**Cost.** None while nothing escapes. Games that were linked before this, and their marks, are still grouped by text alone.

**Test.** `tests/e2e/cluster/test_triage.py::test_exceptions_from_two_functions_are_two_groups`.
