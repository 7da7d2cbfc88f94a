# `record` wrote over a module that had the program's name
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** Recording `arena` replaced its module `arena.so`.

**Cause.** `tickrec-link` moved its output over any file of that name.

**Fix.** It replaces only a file that has the symbol which it puts in its outputs, and otherwise refuses.

**Cost.** Such a program or its module must be renamed to be recorded.

**Test.** `tests/e2e/servers/test_linking.py::test_a_module_with_the_programs_name_is_kept`, seen to fail at f9183b62.
