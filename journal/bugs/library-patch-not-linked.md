# A fix in a server's shared library was not linked
Kind: wrong answer. State: fixed.

**Found by** a model tester.

**How it showed.** Only the library was rebuilt. Verdicts and `record` used the old code, with exit 0.

**Cause.** `tickrec-link` kept `PROGRAM.so` while the program and its modules were the same.

**Fix.** It lists the digest of every own library that it reached in `PROGRAM.so.libraries`, and links again if one differs. It takes the copy of each that the dynamic loader would. Not covered: an upgraded system archive, or a search path that changes after the link.

**Cost.** One `ldd` for a link, and a digest of each library for a command. Not measured. A program that 0.2.0 linked is linked once more.

**Test.** `tests/e2e/servers/test_linking.py::test_a_rebuilt_library_is_linked_again`, seen to fail at f9183b62.
