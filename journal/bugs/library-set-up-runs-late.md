# A library's constructors ran after the program's
Kind: wrong answer. State: fixed.

**Found by** a model tester.

**How it showed.** A library's constructor wiped the commands that the program's had registered.

**Cause.** Constructors ran in the order of the link, where libraries come last.

**Fix.** Each library's constructors go into a section that is numbered after those of the libraries it needs, and these run before the program's. The objects keep their order, so the program's names still win. Destructor functions are a bug of their own, and open.

**Cost.** None known.

**Test.** `tests/e2e/servers/test_linking.py::test_libraries_are_set_up_before_their_users`, seen to fail at f9183b62.
