# The web page could not open an element of a Lua list, and dropped `::` from a command
Kind: promise. State: fixed.

**Found by** a model tester of the clients.

**How it showed.** It asked for `list.[1]`, and offered `aig_budget` for `ai::g_budget`.

**Cause.** Every key was taken for a field, and a path was made safe by leaving out all but a few characters.

**Fix.** A key in brackets gets no dot, and a path is quoted for the shell.

**Cost.** None.

**Test.** `tests/e2e/web/test_web_truth.py::test_offered_commands_work_as_they_are`, seen to fail without the fix.
