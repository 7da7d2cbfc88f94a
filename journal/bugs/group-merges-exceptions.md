# Unrelated exceptions are one group
Kind: wrong answer. State: open.

**Found by** a model tester.

**How it showed.** Two functions failed in `map::at`, and `marks --group` showed one bug.

**Cause.** A mark has only the text of an exception, and no stack.

**Fix.** None has been tried. The room or the verifying worker must take the stack of the throw.

**Test.** `tests/e2e/cluster/test_triage.py::test_exceptions_from_two_functions_are_two_groups`, expected to fail.
